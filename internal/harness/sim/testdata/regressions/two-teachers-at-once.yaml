# Two sessions of the teacher publish while no quorum can order them.
seed: 246
duration: 32s
cluster: {floors: 1, cores: 3, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 1.061s, start: 5.824s}
    interruptions: [{at: 6.279s, who: {role: teacher}, action: second_device}]
faults:
  - {at: 6.281s, action: restart, target: {role: floor}, duration: 1s}
checks: {enforce: [{target: safety}, {target: T19}, {target: convergence}]}
