# Six regions of five machines: one for the gateway, the floor node and the core, three for relays, and one
# for clients. The faults are those that can be injected from outside: a machine is destroyed, one is paused,
# one is cut off, two regions lose their link, and a region's servers are lost. See docs/performance.md#large-runs.
seed: 1
suite: {seeds: 150, viewers: 300}
duration: 78s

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
  floors: 6
  cores: 6
  relays_per_region: 3

classes:
  - name: physics
    viewers: 600
    region: south
    stage: &stage {start: 8s, interval: 2s, stay: 5s..8s}
    storms: [{at: 12s, over: 2s, share: 0.4, hold: 4s}]
  - {name: algebra, viewers: 200, region: coast, stage: *stage}
  - {name: biology, viewers: 100, region: east, stage: *stage}

faults:
  - {at: 20s, action: kill, target: {name: relay-13}}
  - {at: 31s, action: pause, duration: 3s, target: {name: core-2, whole_machine: true}}
  - {at: 42s, action: partition, cut: all, duration: 5s, target: {name: relay-5}}
  - {at: 53s, action: partition, duration: 5s, target: {region: east, select: all}, peers: {region: west}}
  - {at: 66s, action: kill, target: {region: coast, select: all}}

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
  min_promotions: 40
  min_demotions: 40
