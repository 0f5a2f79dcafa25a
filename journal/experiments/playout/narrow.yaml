# Narrow, lossy links that audio fills.
seed: 100
duration: 60s
cluster: {relays_per_region: 2}
link_classes:
  b4: {base: bad, both: {cap: 460000}}
  p4: {base: poor, both: {cap: 440000, loss: 0, burst_loss: 0.21}}
  b6: {base: bad, both: {cap: 620000, loss: 0, burst_loss: 0.34}}
  b12: {base: bad, both: {cap: 1300000, loss: 0, burst_loss: 0.34}}
links: {clean: 4, b4: 3, p4: 2, b6: 2, b12: 2}
classes:
  - {name: churn, viewers: 13, stage: {start: 6s, interval: 1500ms, stay: 4s..7s}, media: {audio: {min_pause: 0s, max_pause: 300ms}}}
checks:
  enforce: [{target: T1}, {target: T2}, {target: T5}, {target: T6}, {target: T7}]
