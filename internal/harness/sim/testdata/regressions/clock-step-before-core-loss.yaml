# A core's clock steps by 255 ms, the teacher follows it, and the other core must then take the teacher's frames.
seed: 100026
duration: 32s
cluster: {floors: 1, cores: 3, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 1, region: east, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 4.805s, action: clock_step, target: {names: [core-1]}, step: 255ms}
  - {at: 7.402s, action: pause, target: {role: core}, duration: 607ms, repeat: 2, interval: 763ms}
  - {at: 8.03s, action: kill, target: {names: [core-1]}}
  - {at: 8.047s, action: kill, target: {names: [core-3]}}
checks: {enforce: [{target: safety}, {target: T19}, {target: convergence}]}
