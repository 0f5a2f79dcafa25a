# A busy stage on which half of the students have a narrow, bad link.
seed: 1
duration: 50s
cluster: {relays_per_region: 1}
link_classes:
  b4: {base: bad, both: {cap: 470000}}
  b7: {base: bad, both: {cap: 750000}}
links: {clean: 2, b4: 1, b7: 1}
classes:
  - {name: churn, viewers: 8, stage: {start: 6s, interval: 1500ms, stay: 4s..7s}}
