# One class of scenarios/handoff.yaml on bad links.
seed: 1
duration: 50s
cluster: {relays_per_region: 1, floors: 1, shards: 1}
links: {clean: 1, bad: 13}
classes:
  - {name: churn, viewers: 14, stage: {start: 6s, interval: 1500ms, stay: 4s..7s}}
checks:
  enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T4}, {target: T5}, {target: T6}, {target: T7}, {target: T16}, {target: T18}]
