# Strokes filled the queue of an uplink that had just narrowed, so that a core took the epoch from a teacher who was there.
seed: 30010563
duration: 32s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 60}}
    stage: {interval: 0s}
    link_changes: [{at: 8.076s, duration: 6.542s, who: {role: teacher}, both: {cap: 130000, queue: 1.474s}}]
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
