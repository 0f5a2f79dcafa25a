# A region doubles from 3 relays to 6, grows to 30 and shrinks back to 3 during uneven classes. The floor leader dies
# just before 24 relays enrol. Only real processes carry out the fleet's steps, and each step enforces T23.
seed: 1
duration: 130s

cluster:
  regions: [west]
  floors: 3
  cores: 2
  gateways_per_region: 2
  relays_per_region: 3

classes:
  - {name: physics, viewers: 2500, joins: &joins [{at: 1s, over: 8s, share: 1}]}
  - {name: algebra, viewers: 700, joins: *joins}
  - {name: history, viewers: 100, joins: *joins}

fleet:
  - {at: 12s, enrolled_relays_per_region: 3}
  - {at: 55s, enrolled_relays_per_region: 27}
  - {at: 100s, enrolled_relays_per_region: 0}

faults:
  - {at: 54900ms, action: kill, target: {role: floor, select: leader}}

checks:
  enforce:
    - {target: T1}
    - {target: T2}
    - {target: T9}
    - {target: T10}
  min_promotions: 20
  min_demotions: 20
