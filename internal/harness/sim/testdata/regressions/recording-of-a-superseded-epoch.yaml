# A partition keeps the teacher's first device, the speakers and a recorder from floor control. A second device opens an epoch and
# releases the speakers, while that recorder follows the first one's watermarks and stores their speech.
seed: 3
duration: 44s
cluster: {regions: [west, east, north], floors: 3, cores: 3, relays_per_region: 3, recorders: 2}
links: {clean: 1}
classes:
  - viewers: 9
    region: west
    media: {teacher_video: {layers: []}}
    stage: {start: 3s, interval: 1s, stay: 8s..14s, leave_share: 0.0}
    interruptions: [{at: 11s, action: second_device, region: east, who: {role: teacher}}]
faults:
  - {at: 9s, action: partition, target: {region: west, select: all}, direction: both, cut: nodes, duration: 17s}
  - {at: 9s, action: partition, target: {region: west, select: all}, cut: clients, client_regions: [east, north], duration: 18s}
  - {at: 9s, action: partition, target: {region: east, select: all}, cut: clients, client_regions: [west], duration: 18s}
  - {at: 9s, action: partition, target: {region: north, select: all}, cut: clients, client_regions: [west], duration: 18s}
checks:
  enforce:
    - {target: T26, metrics: [recording_wrong_content, recording_unmarked_gaps, recording_missing_audio, recording_missing_events]}
