# The workload of `make bench`: the reference mix of links, with storms, through the silent death of the
# busiest relay. The classes are scaled in proportion, and the CPU time is measured from the last join until the fault.
seed: 1
suite: {seeds: 2400, viewers: 200}
duration: 45s

cluster:
  regions: [west, east]
  round_trip: 40ms
  floors: 3
  cores: 2
  relays_per_region: 3
  gateways_per_region: 1
  workers_per_relay: 1
  cpus: 2

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 700
    joins: &joins
      - {at: 1s, over: 19s, share: 1}
    stage: &stage {start: 8s, interval: 3s, stay: 6s..9s}
    # Two storms in every class give each lossy link class the hundreds of answers that a p99 needs. The
    # hands stay up until the teacher has read the whole queue.
    storms: &storms [{at: 20s, over: 2s, share: 0.5, hold: 5500ms}, {at: 28s, over: 2s, share: 0.5, hold: 6s}]
  - name: algebra
    viewers: 225
    joins: *joins
    stage: *stage
    storms: *storms
  - name: biology
    viewers: 75
    joins: *joins
    stage: *stage
    storms: *storms

faults:
  - {at: 32s, action: kill, target: {role: relay, select: busiest}}

checks:
  enforce:
    - {target: T1}
    - {target: T2}
    - {target: T3}
    - {target: T4}
    - {target: T5}
    - {target: T6}
    - {target: T7}
    - {target: T8}
    - {target: T9}
    - {target: T10}
    - {target: T13}
    - {target: T16}
    - {target: T18}
  min_promotions: 15
  min_demotions: 15
