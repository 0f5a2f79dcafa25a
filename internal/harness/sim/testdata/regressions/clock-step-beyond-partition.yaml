# A core's clock steps just before it is cut off, and only the teacher links it with the other cores.
seed: 30002884
duration: 40s
cluster: {floors: 1, cores: 4, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 2, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 12.654s, action: drain, target: {}, duration: 777ms}
  - {at: 13.424s, action: clock_step, target: {region: east, select: all}, step: 1m42.307s}
  - {at: 13.441s, action: partition, target: {region: west, select: all}, duration: 3s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
