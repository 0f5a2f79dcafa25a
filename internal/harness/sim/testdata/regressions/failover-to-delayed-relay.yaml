# Viewers fail over to a region whose links to the others are 836 ms late, so its core needs the teacher's own copy of the audio.
seed: 64000153
duration: 32s
cluster: {regions: [west, east, north], floors: 1, cores: 3, shards: 1, relays_per_region: 1, round_trip: 70ms..100ms}
links: {clean: 1}
classes: [{viewers: 4, region: north, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 9.537s, action: impair, target: {region: east, select: all}, link: {delay: 836ms}, duration: 5s}
  - {at: 9.62s, action: partition, target: {select: busiest, standbys: also}, duration: 3s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
