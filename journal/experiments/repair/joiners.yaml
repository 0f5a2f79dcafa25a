# Three quarters of a class on bad links join while students speak.
seed: 1
duration: 24s
cluster: {relays_per_region: 1}
links: {clean: 1, bad: 5}
classes:
  - {name: churn, viewers: 60, data_saver_share: 0.4, joins: [{at: 1s, over: 3s, share: 0.25}, {at: 9s, over: 8s, share: 0.75}], stage: {start: 6s, interval: 1500ms, stay: 4s..7s}}
checks:
  enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T4}, {target: T5}, {target: T6}, {target: T7}, {target: T16}, {target: T18}]
