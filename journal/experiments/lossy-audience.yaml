# Only lossy viewers. journal/decisions/relay-evening-density.md compares their quality under two rejected changes.
seed: 1
duration: 60s
cluster: {relays_per_region: 2}
links: {fair: 1, poor: 1, bad: 1}
classes:
  - {name: physics, viewers: 60, stage: {interval: 3s}}
