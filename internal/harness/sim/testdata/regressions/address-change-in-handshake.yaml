# An address change during a handshake stalled the teacher's dial until its timeout.
seed: 80003670
duration: 27s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    region: east
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    interruptions: [{at: 11.874s, who: {role: teacher}, action: address_change, duration: 1.039s}, {at: 11.051s, who: {role: teacher}, action: restart, duration: 612ms}]
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
