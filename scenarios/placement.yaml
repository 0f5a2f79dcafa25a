# A quarter of the peak evening's audience on its 300 media nodes, placed by the gateways, with every class recorded. The
# viewers use the data saver, so that their traffic can cross machines. Half of the relays enrol during the classes, and
# some leave. The faults can be injected from outside: a relay's machine is destroyed, a recorder and two floor nodes lose
# power, a region's servers are cut off from the others, and a region's servers are lost.
seed: 1
duration: 190s

cluster:
  regions: [north, south, east, west, center, coast]
  round_trips:
    - {between: [north, south], time: 20ms}
    - {between: [north, east], time: 32ms}
    - {between: [north, west], time: 44ms}
    - {between: [north, center], time: 56ms}
    - {between: [north, coast], time: 68ms}
    - {between: [south, east], time: 26ms}
    - {between: [south, west], time: 38ms}
    - {between: [south, center], time: 50ms}
    - {between: [south, coast], time: 62ms}
    - {between: [east, west], time: 70ms}
    - {between: [east, center], time: 24ms}
    - {between: [east, coast], time: 36ms}
    - {between: [west, center], time: 48ms}
    - {between: [west, coast], time: 30ms}
    - {between: [center, coast], time: 42ms}
  floors: 12
  shards: 12
  cores: 24
  relays_per_region: 23
  recorders: 2

classes:
  - {name: class-1, viewers: 7500, data_saver_share: 1, joins: &joins [{at: 1s, over: 30s, share: 1}], region: south, storms: [{at: 35s, over: 2s, share: 0.4, hold: 0s}]}
  - {name: class-2, viewers: 6500, data_saver_share: 1, joins: *joins}
  - {name: class-3, viewers: 5500, data_saver_share: 1, joins: *joins}
  - {name: class-4, viewers: 5000, data_saver_share: 1, joins: *joins}
  - {name: class-5, viewers: 4500, data_saver_share: 1, joins: *joins}
  - {name: class-6, viewers: 4000, data_saver_share: 1, joins: *joins}
  - {name: class-7, viewers: 3750, data_saver_share: 1, joins: *joins}
  - {name: class-8, viewers: 3500, data_saver_share: 1, joins: *joins}
  - {name: class-9, viewers: 3250, data_saver_share: 1, joins: *joins}
  - {name: class-10, viewers: 3000, data_saver_share: 1, joins: *joins}
  - {name: class-11, viewers: 3000, data_saver_share: 1, joins: *joins}
  - {name: class-12, viewers: 2750, data_saver_share: 1, joins: *joins}
  - {name: class-13, viewers: 2500, data_saver_share: 1, joins: *joins}
  - {name: class-14, viewers: 2500, data_saver_share: 1, joins: *joins}
  - {name: class-15, viewers: 2500, data_saver_share: 1, joins: *joins}
  - {name: class-16, viewers: 2250, data_saver_share: 1, joins: *joins}
  - {name: class-17, viewers: 2250, data_saver_share: 1, joins: *joins}
  - {name: class-18, viewers: 2250, data_saver_share: 1, joins: *joins}
  - {name: class-19, viewers: 2000, data_saver_share: 1, joins: *joins}
  - {name: class-20, viewers: 2000, data_saver_share: 1, joins: *joins}
  - {name: class-21, viewers: 2000, data_saver_share: 1, joins: *joins}
  - {name: class-22, viewers: 1750, data_saver_share: 1, joins: *joins}
  - {name: class-23, viewers: 1750, data_saver_share: 1, joins: *joins}
  - {name: class-24, viewers: 1750, data_saver_share: 1, joins: *joins}
  - {name: class-25, viewers: 1750, data_saver_share: 1, joins: *joins}
  - {name: class-26, viewers: 1500, data_saver_share: 1, joins: *joins}
  - {name: class-27, viewers: 1500, data_saver_share: 1, joins: *joins}
  - {name: class-28, viewers: 1500, data_saver_share: 1, joins: *joins}
  - {name: class-29, viewers: 1500, data_saver_share: 1, joins: *joins}
  - {name: class-30, viewers: 1500, data_saver_share: 1, joins: *joins}
  - {name: class-31, viewers: 1500, data_saver_share: 1, joins: *joins}
  - {name: class-32, viewers: 1500, data_saver_share: 1, joins: *joins}
  - {name: class-33, viewers: 1250, data_saver_share: 1, joins: *joins}
  - {name: class-34, viewers: 1250, data_saver_share: 1, joins: *joins}
  - {name: class-35, viewers: 1250, data_saver_share: 1, joins: *joins}
  - {name: class-36, viewers: 1250, data_saver_share: 1, joins: *joins}
  - {name: class-37, viewers: 1250, data_saver_share: 1, joins: *joins}
  - {name: class-38, viewers: 1250, data_saver_share: 1, joins: *joins}
  - {name: class-39, viewers: 1250, data_saver_share: 1, joins: *joins}
  - {name: class-40, viewers: 1250, data_saver_share: 1, joins: *joins}

fleet:
  - {at: 32s, enrolled_relays_per_region: 23}
  - {at: 102s, enrolled_relays_per_region: 16}

faults:
  - {at: 135s, action: kill, target: {name: relay-1, whole_machine: true}}
  - {at: 146s, action: kill, target: {name: recorder-2}}
  - {at: 146s, action: restart, duration: 5s, target: {name: floor-2}}
  - {at: 146s, action: restart, duration: 5s, target: {name: floor-8}}
  - {at: 159s, action: partition, duration: 8s, target: {region: east, select: all}}
  - {at: 178s, action: kill, target: {region: coast, select: all}}

checks:
  enforce:
    - {target: T1}
    - {target: T4}
    - {target: T5}
    - {target: T6}
    - {target: T7}
    - {target: T8}
    - {target: T9}
    - {target: T10}
    - {target: T13}
    - {target: T15}
    - {target: T16}
    - {target: T26}
  min_promotions: 300
  min_demotions: 300
