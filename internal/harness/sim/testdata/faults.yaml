# Every kind of fault on every stateful role. The order and durability of events must hold.
seed: 1
duration: 20s
cluster: {regions: [west, east], relays_per_region: 3, workers_per_relay: 2}
links: {clean: 6, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 9
    joins: [{at: 500ms, over: 1s, share: 1}]
    stage: {start: 3s, interval: 1500ms, stay: 2s..3s}
faults:
  - {at: 5s, action: restart, duration: 2s, target: {role: floor, select: leader}}
  - {at: 8s, action: kill, target: {role: relay, select: busiest}}
  - {at: 11s, action: pause, duration: 500ms, target: {role: core}}
checks:
  enforce:
    - {target: T9}
    - {target: T10}
