# Two relays with the density of scenarios/bench.yaml. journal/decisions/relay-density.md runs one build on each.
seed: 1
duration: 30s
cluster: {regions: [west, east], round_trip: 40ms, floors: 1, cores: 2, relays_per_region: 1, gateways_per_region: 1, workers_per_relay: 1, cpus: 2}
links: {clean: 6, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 560
    joins: &joins [{at: 1s, over: 8s, share: 1}]
    stage: &stage {start: 4s, interval: 3s, stay: 6s..9s}
    storms: &storms [{at: 20s, over: 2s, share: 0.5, hold: 5500ms}]
  - {name: algebra, viewers: 180, joins: *joins, stage: *stage, storms: *storms}
  - {name: biology, viewers: 60, joins: *joins, stage: *stage, storms: *storms}
