# Bad links that three voices fill.
seed: 1
duration: 60s
cluster: {relays_per_region: 1}
link_classes:
  b4: {base: bad, both: {cap: 430000}}
  b5: {base: bad, both: {cap: 520000}}
links: {b4: 1, b5: 1}
classes:
  - {name: churn, viewers: 8, stage: {start: 6s, interval: 1500ms, stay: 4s..7s}}
