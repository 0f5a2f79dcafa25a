# An audience with many lossy links, and a stage change every two seconds.
seed: 1
duration: 40s
cluster: {relays_per_region: 1}
links: {clean: 3, fair: 1, poor: 1, bad: 2}
classes:
  - {name: a, viewers: 105, joins: [{at: 1s, over: 2s, share: 1}], stage: {start: 5s, interval: 2s, stay: 4s..7s}}
