# The hubs receive no datagram over 300 bytes for 8 s, and their viewers must move.
seed: 62001040
duration: 30s
cluster: {regions: [west, east], floors: 5, cores: 4, shards: 1, relays_per_region: 2, gateways_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 8
    region: east
    media: {teacher_video: {layers: []}, strokes: {rate: 10}, audio: {bitrate: 12000, size_variation: 0.59}}
    stage: {interval: 5.454s, start: 5.574s, stay: 15.05s..30.1s, leave_share: 1.0}
    stroke_bursts: [{at: 1.174s, count: 5}, {at: 3.418s, count: 20}]
    interruptions: [{at: 5.824s, who: {role: teacher}, action: second_device, region: east}, {at: 5.047s, who: {role: teacher}, action: second_device, region: west}]
    talk: {max_voices: 7, turn: 221ms}
    hand_audits: [27s]
faults:
  - {at: 7.462s, action: impair, target: {tier: hub, region: west, select: all}, direction: inbound, link: {mtu: 300}, duration: 7.718s, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
