# A partition began at a core's replacement, and the new core did not learn of the class.
seed: 30002352
duration: 32s
cluster: {floors: 1, cores: 6, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 2, region: east, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 5.563s, action: restart, target: {role: core, select: all}, duration: 7.782s}
  - {at: 6.5s, action: add, target: {role: core}}
  - {at: 8.515s, action: partition, target: {region: west, select: all}, duration: 5s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
