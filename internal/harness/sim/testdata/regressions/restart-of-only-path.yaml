# Every node restarts, and only the viewer's own relay has a path, while eight others answer without one.
seed: 30005601
duration: 38s
cluster: {regions: [west, east, north], floors: 1, cores: 1, shards: 1, relays_per_region: 1, relays: {north: 6}}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 6.683s, action: partition, target: {region: west, select: all}, duration: 6.714s}
  - {at: 8.116s, action: restart, target: {select: all}, duration: 357ms}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
