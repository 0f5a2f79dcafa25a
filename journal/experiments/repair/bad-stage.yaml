# A small class on a busy stage, half of it on bad links.
seed: 1
duration: 50s
cluster: {relays_per_region: 1}
links: {clean: 2, poor: 1, bad: 3}
classes:
  - {name: churn, viewers: 9, stage: {start: 6s, interval: 1500ms, stay: 4s..7s}}
