# A teacher's session waits behind a partition while a newer one joins, and the class clock then steps.
seed: 92401195
duration: 32s
cluster: {floors: 1, cores: 3, shards: 1, relays_per_region: 5}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 10}}
    stage: {interval: 0s}
    interruptions: [{at: 5.858s, who: {role: teacher}, action: second_device}, {at: 6.242s, who: {role: teacher}, action: second_device, region: west}]
faults:
  - {at: 3.333s, action: kill, target: {names: [core-2]}}
  - {at: 4.729s, action: partition, target: {names: [core-1, core-3]}, cut: clients, client_regions: [east], duration: 5.419s}
  - {at: 8.076s, action: clock_step, target: {}, step: 40m41.76s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
