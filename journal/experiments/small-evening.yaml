# peak-evening.yaml's regions and faults, with six classes of 20 students and no recorder.
seed: 1
duration: 99s

cluster:
  regions: [north, south, east, west, center, coast]
  floors: 6
  shards: 2
  cores: 6
  relays_per_region: 2
  workers_per_relay: 1

classes:
  - {name: class-1, viewers: 20, joins: &joins [{at: 1s, over: 30s, share: 1}], storms: [{at: 35s, over: 2s, share: 0.4, hold: 0s}]}
  - {name: class-2, viewers: 20, joins: *joins}
  - {name: class-3, viewers: 20, joins: *joins}
  - {name: class-4, viewers: 20, joins: *joins, storms: [{at: 41s, over: 2s, share: 0.6, hold: 0s}]}
  - {name: class-5, viewers: 20, joins: *joins}
  - {name: class-6, viewers: 20, joins: *joins}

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
  min_promotions: 3
  min_demotions: 3
