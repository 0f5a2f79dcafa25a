# A path drops large packets for 8 s, which looks like a policer of 56 kbit/s.
seed: 30021444
duration: 29s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1}
link_classes: {custom: {}}
links: {fair: 1, custom: 2}
classes:
  - viewers: 6
    media: {teacher_video: {layers: []}, strokes: {rate: 60}}
    stage: {interval: 0s}
    joins: [{at: 0s, share: 0.3}]
    link_changes: [{at: 5.179s, duration: 8.339s, down: {mtu: 300}}]
    interruptions: [{at: 5.368s, who: {role: teacher}, action: second_device}]
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
