# One class of 250,000 beside 39 others, with a storm of hands, a quiz, and the deaths of a hub and of its core.
# docs/testing.md#a-run-on-256-machines has the commands.
seed: 86102
duration: 92s

cluster:
  regions: [north, south, east, west, center, coast]
  floors: 12
  shards: 12
  cores: 24
  relays_per_region: 46
  workers_per_relay: 2
  recorders: 2

classes:
  - name: class-1
    viewers: 250000
    joins: [{at: 6s, over: 25s, share: 1}]
    storms: [{at: 40s, over: 2s, share: 0.4, hold: 0s}]
    quizzes: [{at: 50s, duration: 15s, answers: {at: 52s, over: 5s, share: 0.9}}]
  - {name: class-2, viewers: 10541, joins: &joins [{at: 1s, over: 30s, share: 1}]}
  - {name: class-3, viewers: 8919, joins: *joins}
  - {name: class-4, viewers: 8108, joins: *joins}
  - {name: class-5, viewers: 7297, joins: *joins}
  - {name: class-6, viewers: 6486, joins: *joins}
  - {name: class-7, viewers: 6081, joins: *joins}
  - {name: class-8, viewers: 5676, joins: *joins}
  - {name: class-9, viewers: 5270, joins: *joins}
  - {name: class-10, viewers: 4865, joins: *joins}
  - {name: class-11, viewers: 4865, joins: *joins}
  - {name: class-12, viewers: 4459, joins: *joins}
  - {name: class-13, viewers: 4054, joins: *joins}
  - {name: class-14, viewers: 4054, joins: *joins}
  - {name: class-15, viewers: 4054, joins: *joins}
  - {name: class-16, viewers: 3649, joins: *joins}
  - {name: class-17, viewers: 3649, joins: *joins}
  - {name: class-18, viewers: 3649, joins: *joins}
  - {name: class-19, viewers: 3243, joins: *joins}
  - {name: class-20, viewers: 3243, joins: *joins}
  - {name: class-21, viewers: 3243, joins: *joins}
  - {name: class-22, viewers: 2838, joins: *joins}
  - {name: class-23, viewers: 2838, joins: *joins}
  - {name: class-24, viewers: 2838, joins: *joins}
  - {name: class-25, viewers: 2838, joins: *joins}
  - {name: class-26, viewers: 2432, joins: *joins}
  - {name: class-27, viewers: 2432, joins: *joins}
  - {name: class-28, viewers: 2432, joins: *joins}
  - {name: class-29, viewers: 2432, joins: *joins}
  - {name: class-30, viewers: 2432, joins: *joins}
  - {name: class-31, viewers: 2432, joins: *joins}
  - {name: class-32, viewers: 2432, joins: *joins}
  - {name: class-33, viewers: 2027, joins: *joins}
  - {name: class-34, viewers: 2027, joins: *joins}
  - {name: class-35, viewers: 2027, joins: *joins}
  - {name: class-36, viewers: 2027, joins: *joins}
  - {name: class-37, viewers: 2027, joins: *joins}
  - {name: class-38, viewers: 2027, joins: *joins}
  - {name: class-39, viewers: 2027, joins: *joins}
  - {name: class-40, viewers: 2027, joins: *joins}

faults:
  - {at: 69s, action: kill, target: {role: relay, class: class-1, tier: hub, region: north}}
  - {at: 80s, action: kill, target: {role: core, class: class-1, tier: primary_core}}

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
    - {target: T15}
    - {target: T16}
    - {target: T18}
    - {target: T26}
  storms: true
  min_promotions: 300
  min_demotions: 300
