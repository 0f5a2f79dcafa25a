# The teacher's core dies while three students speak.
seed: 1
duration: 26s
cluster: {regions: [west, east, north], floors: 5, cores: 3, relays_per_region: 1}
links: {clean: 1, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 8
    region: west
    joins: [{at: 500ms, over: 1s, share: 1}]
    stage: {interval: 0s, stay: 60s, leave_share: 0, bursts: [{at: 5s, count: 3}]}
faults:
  - {at: 14s, action: kill, target: {role: core, serves: teacher}}
