# A small lesson that enforces the timing targets, which is safe in virtual time.
seed: 1
duration: 25s
cluster: {regions: [west, east], relays_per_region: 3, workers_per_relay: 2}
links: {clean: 6, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 18
    joins: [{at: 500ms, over: 2s, share: 8}, {at: 10s, over: 2s, share: 1}]
    stage: {start: 5s, interval: 1500ms, stay: 4s..6s}
checks:
  enforce:
    - {target: T1}
    - {target: T2}
    - {target: T3}
    - {target: T4}
    - {target: T5}
    - {target: T6}
    - {target: T7}
    - {target: T9}
    - {target: T10}
    - {target: T16}
  min_promotions: 5
  min_demotions: 5
