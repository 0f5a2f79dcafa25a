# T27: for 30 s, the only relay can send a third of what its 300 viewers of the reference mix receive.
seed: 1
suite: {seeds: 6}
duration: 60s

cluster: {regions: [west], floors: 1, cores: 1, relays_per_region: 1}

bottlenecks:
  - {name: egress, node: relay-1, at: 16s, duration: 30s, cap_per_student: 320000, queue: 20ms}

classes:
  - name: physics
    viewers: 300
    stage: {start: 4s, interval: 3s, stay: 6s..9s}

checks:
  enforce: [{target: T27}, {target: T10}]
  min_promotions: 6
