# scenarios/placement.yaml with 3 of its regions, 4 of its classes and all of its steps, for six CPUs.
seed: 1
duration: 190s
cluster:
  regions: [north, east, coast]
  round_trips:
    - {between: [north, east], time: 32ms}
    - {between: [north, coast], time: 68ms}
    - {between: [east, coast], time: 36ms}
  floors: 6
  shards: 2
  cores: 6
  relays_per_region: 2
  recorders: 2
classes:
  - {name: class-1, viewers: 600, data_saver_share: 1, joins: &joins [{at: 1s, over: 30s, share: 1}], storms: [{at: 35s, over: 2s, share: 0.4, hold: 0s}]}
  - {name: class-2, viewers: 400, data_saver_share: 1, joins: *joins}
  - {name: class-3, viewers: 200, data_saver_share: 1, joins: *joins}
  - {name: class-4, viewers: 100, data_saver_share: 1, joins: *joins}
fleet:
  - {at: 32s, enrolled_relays_per_region: 2}
  - {at: 102s, enrolled_relays_per_region: 1}
faults:
  - {at: 135s, action: kill, target: {name: relay-1}}
  - {at: 146s, action: kill, target: {name: recorder-2}}
  - {at: 146s, action: restart, duration: 5s, target: {name: floor-2}}
  - {at: 159s, action: partition, duration: 8s, target: {region: east, select: all}}
  - {at: 178s, action: kill, target: {region: coast, select: all}}
checks:
  enforce: [{target: T1}, {target: T4}, {target: T5}, {target: T6}, {target: T7}, {target: T8}, {target: T9}, {target: T10},
    {target: T13}, {target: T15}, {target: T16}, {target: T26}]
