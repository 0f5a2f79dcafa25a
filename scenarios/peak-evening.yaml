# The peak evening: 400,000 viewers in 40 classes on the reference workload, with 300 media nodes in six
# regions. Everyone joins within 30 s, and three classes have a storm of 12,000 hands. Then relays with 8,000
# viewers, the largest class's core and its floor leader die, two regions lose their link, and a region's servers
# are lost. Every class is recorded.
# docs/performance.md#large-runs describes how to run it on many machines, and at a smaller size.
seed: 1
duration: 99s

cluster:
  regions: [north, south, east, west, center, coast]
  floors: 12
  shards: 12
  cores: 24
  relays_per_region: 46
  workers_per_relay: 2
  recorders: 2

classes:
  - {name: class-1, viewers: 30000, joins: &joins [{at: 1s, over: 30s, share: 1}], storms: [{at: 35s, over: 2s, share: 0.4, hold: 0s}]}
  - {name: class-2, viewers: 26000, joins: *joins}
  - {name: class-3, viewers: 22000, joins: *joins}
  - {name: class-4, viewers: 20000, joins: *joins, storms: [{at: 41s, over: 2s, share: 0.6, hold: 0s}]}
  - {name: class-5, viewers: 18000, joins: *joins}
  - {name: class-6, viewers: 16000, joins: *joins}
  - {name: class-7, viewers: 15000, joins: *joins}
  - {name: class-8, viewers: 14000, joins: *joins}
  - {name: class-9, viewers: 13000, joins: *joins}
  - {name: class-10, viewers: 12000, joins: *joins, storms: [{at: 35s, over: 2s, share: 1, hold: 0s}]}
  - {name: class-11, viewers: 12000, joins: *joins}
  - {name: class-12, viewers: 11000, joins: *joins}
  - {name: class-13, viewers: 10000, joins: *joins}
  - {name: class-14, viewers: 10000, joins: *joins}
  - {name: class-15, viewers: 10000, joins: *joins}
  - {name: class-16, viewers: 9000, joins: *joins}
  - {name: class-17, viewers: 9000, joins: *joins}
  - {name: class-18, viewers: 9000, joins: *joins}
  - {name: class-19, viewers: 8000, joins: *joins}
  - {name: class-20, viewers: 8000, joins: *joins}
  - {name: class-21, viewers: 8000, joins: *joins}
  - {name: class-22, viewers: 7000, joins: *joins}
  - {name: class-23, viewers: 7000, joins: *joins}
  - {name: class-24, viewers: 7000, joins: *joins}
  - {name: class-25, viewers: 7000, joins: *joins}
  - {name: class-26, viewers: 6000, joins: *joins}
  - {name: class-27, viewers: 6000, joins: *joins}
  - {name: class-28, viewers: 6000, joins: *joins}
  - {name: class-29, viewers: 6000, joins: *joins}
  - {name: class-30, viewers: 6000, joins: *joins}
  - {name: class-31, viewers: 6000, joins: *joins}
  - {name: class-32, viewers: 6000, joins: *joins}
  - {name: class-33, viewers: 5000, joins: *joins}
  - {name: class-34, viewers: 5000, joins: *joins}
  - {name: class-35, viewers: 5000, joins: *joins}
  - {name: class-36, viewers: 5000, joins: *joins}
  - {name: class-37, viewers: 5000, joins: *joins}
  - {name: class-38, viewers: 5000, joins: *joins}
  - {name: class-39, viewers: 5000, joins: *joins}
  - {name: class-40, viewers: 5000, joins: *joins}

faults:
  - {at: 42s, action: kill, target: {role: relay, region: north, select: busiest, viewer_share: 0.02}}
  - {at: 53s, action: kill, target: {role: core, class: class-1, serves: teacher}}
  - {at: 64s, action: kill, target: {role: floor, class: class-1, select: leader}}
  - {at: 75s, action: partition, duration: 6s, target: {region: east, select: all}, peers: {region: west}}
  - {at: 87s, action: kill, target: {region: coast, select: all}}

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
    - {target: T11}
    - {target: T13}
    - {target: T15}
    - {target: T16}
    - {target: T18}
    - {target: T26}
  min_promotions: 300
  min_demotions: 300
