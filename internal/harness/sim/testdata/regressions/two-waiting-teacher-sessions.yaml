# Two sessions of the teacher wait for a core, and the older one replaces the newer.
seed: 369
duration: 27s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    region: east
    media: {teacher_video: {layers: []}, strokes: {rate: 10}}
    stage: {interval: 0s}
    interruptions: [{at: 3.936s, who: {role: teacher}, action: second_device, region: west}]
faults:
  - {at: 5.851s, action: add, target: {role: core}}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
