# The only core's clock steps by 3 s, which voids every measurement of its offset.
seed: 162
duration: 31s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 6.625s, action: clock_step, target: {role: core}, step: 3.243s}
checks: {enforce: [{target: safety}, {target: T19}, {target: convergence}]}
