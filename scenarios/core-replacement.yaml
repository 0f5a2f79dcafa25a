# Four cores of a class die for good, one more than it has. Each is replaced through the directory after 20 s.
seed: 1
suite: {seeds: 300, viewers: 90}
duration: 72s

cluster:
  regions: [west, east, north]
  cores: 6
  relays_per_region: 2

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 300
    region: west
    stage: {start: 4s, interval: 2s, stay: 5s..8s}

faults:
  - {at: 8s, action: kill, target: {role: core, serves: teacher}}
  - {at: 34s, action: kill, target: {role: core, serves: teacher}}
  - {at: 36s, action: kill, target: {role: core, serves: teacher}}
  - {at: 60s, action: kill, target: {role: core, serves: teacher}}

checks:
  enforce:
    - {target: T9}
    - {target: T10}
    - {target: T15}
  min_promotions: 20
  min_demotions: 20
