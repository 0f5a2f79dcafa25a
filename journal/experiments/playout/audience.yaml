# The audience alone, on the links that are hardest to tell from clean ones.
seed: 7100
duration: 40s
cluster: {relays_per_region: 1}
links: {clean: 2, fair: 3, poor: 1, bad: 1}
classes:
  - {name: audience, viewers: 42, stage: {interval: 0s}}
checks:
  enforce: [{target: T1}, {target: T2}, {target: T4}, {target: T7}, {target: T16}, {target: T18}]
