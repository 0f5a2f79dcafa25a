# Wide, lossy links on stage.
seed: 300
duration: 50s
cluster: {relays_per_region: 1}
link_classes:
  b1: {base: bad, both: {cap: 1250000}}
  b3: {base: bad, both: {cap: 2800000}}
  p2: {base: poor, both: {cap: 1800000}}
links: {clean: 2, b1: 3, b3: 3, p2: 3}
classes:
  - {name: churn, viewers: 11, stage: {start: 6s, interval: 1500ms, stay: 4s..7s}}
checks:
  enforce: [{target: T1}, {target: T2}, {target: T5}, {target: T6}, {target: T7}]
