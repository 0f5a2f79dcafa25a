# 30,000 students come early and wait on open connections. The teacher joins at 40 s, and they hear the class with no second tap.
seed: 1
duration: 50s

cluster:
  regions: [west, east]
  relays_per_region: 6
  workers_per_relay: 4

classes:
  - name: physics
    viewers: 30000
    start: 40s
    joins: [{at: 1s, over: 30s, share: 1}]
    stage: {interval: 0s}

suite: {seeds: 1, viewers: 4500}

checks:
  enforce:
    - {target: safety}
    - {target: T16}
