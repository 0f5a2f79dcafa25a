# The workload of `make bench-clean`. Results are compared across versions, so do not change it.
# The classes are scaled in proportion, and their total is the expected result.
seed: 1
suite: {seeds: 12, viewers: 100}
duration: 40s

cluster:
  regions: [west, east]
  round_trip: 40ms
  floors: 3
  cores: 2
  relays_per_region: 3
  gateways_per_region: 1
  workers_per_relay: 1
  cpus: 2

links: {clean: 1}

# The joins take half of the run, so that forwarding, not the rate of handshakes, sets the result.
classes:
  - name: physics
    viewers: 700
    joins: &joins
      - {at: 1s, over: 19s, share: 1}
    stage: &stage {start: 8s, interval: 3s, stay: 6s..9s}
  - name: algebra
    viewers: 225
    joins: *joins
    stage: *stage
  - name: biology
    viewers: 75
    joins: *joins
    stage: *stage

checks:
  enforce:
    - {target: T1}
    - {target: T2}
    - {target: T4}
    - {target: T5}
    - {target: T6}
    - {target: T7}
    - {target: T9}
    - {target: T10}
  min_promotions: 15
  min_demotions: 15
