# A core's clock steps by seconds just before it is cut off, so only the teacher can carry the new time to the other core.
seed: 100362
duration: 30s
cluster: {floors: 1, cores: 2, shards: 1, relays_per_region: 2}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 1.155s, action: clock_step, target: {role: relay}, step: 63ms}
  - {at: 7.261s, action: clock_step, target: {}, step: 8.763s}
  - {at: 7.281s, action: partition, target: {region: west}, duration: 5s}
checks: {enforce: [{target: safety}, {target: T19}, {target: convergence}]}
