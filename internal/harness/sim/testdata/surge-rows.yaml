# A joiner connects to its relay and to a standby. Nobody dials in the second interval.
seed: 1
duration: 20s
links: {clean: 1}
classes:
  - {name: crowd, viewers: 12, stage: {interval: 0s}, joins: [{at: 8s, over: 100ms, share: 1}]}
  - {name: other, viewers: 4, stage: {interval: 0s}, joins: [{at: 1s, over: 100ms, share: 1}]}
checks:
  surges:
    - {name: joins, at: 8s, until: 15s, classes: [crowd]}
    - {name: steady, at: 15s, until: 20s}
  enforce: [{target: T20}]
