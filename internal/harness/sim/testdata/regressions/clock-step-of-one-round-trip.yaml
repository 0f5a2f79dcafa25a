# The nodes' clocks step by about one round trip of the viewers, whose class clocks then lagged by half the step for up to 10 s.
seed: 1
duration: 22s
cluster: {regions: [west], floors: 1, cores: 1, shards: 1, relays_per_region: 1}
link_classes:
  mobile: {base: fair, both: {delay: 80ms, jitter: 30ms}}
links: {mobile: 1}
classes: [{viewers: 30, joins: [{at: 0s, over: 6s, share: 1}], media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 7s, action: clock_step, target: {select: all}, step: 184ms}
checks:
  enforce: [{target: safety}, {target: T19, metrics: [path_recovery_violations]}]
