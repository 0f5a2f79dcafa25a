# The only core restarts as the teacher's uplink narrows, and unanswered repairs keep the handshake in a queue of 1.6 s.
seed: 30003088
duration: 43s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: [{bitrate: 22000, frame_rate: 10}]}, strokes: {rate: 0}}
    stage: {interval: 0s}
    link_changes: [{at: 12.875s, duration: 6s, who: {role: teacher}, up: {cap: 203000, queue: 1.692s}}]
faults:
  - {at: 12.866s, action: restart, target: {names: [core-1]}, duration: 1.406s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
