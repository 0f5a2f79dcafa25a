# scenarios/peak-evening.yaml with 4 of its regions, 3 of its classes and all of its faults. Relays also enrol.
seed: 7
duration: 99s
cluster: {regions: [north, east, west, coast], floors: 4, shards: 2, cores: 8, relays_per_region: 2, recorders: 2}
classes:
  - {name: class-1, viewers: 45, joins: &joins [{at: 1s, over: 30s, share: 1}], storms: [{at: 35s, over: 2s, share: 0.4, hold: 0s}]}
  - {name: class-2, viewers: 25, joins: *joins}
  - {name: class-3, viewers: 10, joins: *joins}
fleet:
  - {at: 10s, enrolled_relays_per_region: 1}
faults:
  - {at: 42s, action: kill, target: {role: relay, region: north, select: busiest}}
  - {at: 53s, action: kill, target: {role: core, class: class-1, serves: teacher}}
  - {at: 64s, action: kill, target: {role: floor, class: class-1, select: leader}}
  - {at: 75s, action: partition, duration: 6s, target: {region: east, select: all}, peers: {region: west}}
  - {at: 87s, action: kill, target: {region: coast, select: all}}
checks:
  enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T4}, {target: T5}, {target: T6}, {target: T7}, {target: T8}, {target: T9},
    {target: T10}, {target: T11}, {target: T13}, {target: T15}, {target: T16}, {target: T18}, {target: T26}]
