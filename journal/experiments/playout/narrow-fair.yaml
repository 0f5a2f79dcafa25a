# Fair links of 450 to 880 kbit/s that lose packets in bursts.
seed: 1
duration: 60s
cluster: {relays_per_region: 1}
link_classes:
  f4: {base: fair, both: {cap: 450000, loss: 0, burst_loss: 0.1}}
  f6: {base: fair, both: {cap: 630000, loss: 0, burst_loss: 0.1}}
  f9: {base: fair, both: {cap: 880000, loss: 0, burst_loss: 0.1}}
links: {f4: 1, f6: 1, f9: 1}
classes:
  - {name: churn, viewers: 9, stage: {start: 6s, interval: 1500ms, stay: 4s..7s}}
