# The three cores of a class die for good within a second. The stage changes only afterwards.
seed: 1
duration: 22s
cluster: {regions: [west, east], cores: 5, relays_per_region: 3}
links: {clean: 1}
classes:
  - name: physics
    viewers: 8
    joins: [{at: 500ms, over: 1s, share: 0.75}, {at: 14s, over: 1s, share: 0.25}]
    stage: {start: 10s, interval: 1500ms, stay: 3s..4s}
faults:
  - {at: 4s, action: kill, target: {tier: primary_core}}
  - {at: 4s, action: kill, target: {tier: second_core}}
  - {at: 5s, action: kill, target: {role: core, serves: teacher}}
checks:
  enforce:
    - {target: T6}
    - {target: T9}
    - {target: T10}
  min_promotions: 4
  min_demotions: 3
