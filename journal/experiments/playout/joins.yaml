# Viewers join while students speak.
seed: 1
duration: 24s
cluster: {relays_per_region: 2}
links: {clean: 2, fair: 1, poor: 1, bad: 2}
classes:
  - {name: p, viewers: 70, joins: [{at: 1s, over: 19s, share: 1}], stage: {start: 8s, interval: 3s, stay: 6s..9s}}
