# cold-reconnect.yaml with all servers on one CPU of their own, and time to recover. See ../k56-mass-reconnect.md.
seed: 1
duration: 60s
cluster:
  regions: [west, east]
  relays: {west: 3, east: 3}
  cpus: 1
links: {clean: 6, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 600
    viewer_regions: [west]
    joins: [{at: 1s, over: 12s, share: 1}]
    stage: {start: 10s, interval: 2s, stay: 4s..7s}
  - name: algebra
    viewers: 60
    region: east
    viewer_regions: [east]
    joins: [{at: 18s, over: 2s, share: 1}]
    stage: {start: 21s, interval: 2s, stay: 4s..7s}
faults:
  - {at: 15s, action: add, target: {role: relay, region: west, count: 2}}
  - {at: 15s, action: add, target: {role: relay, region: east, count: 2}}
  - {at: 22s, action: kill, target: {role: gateway, select: all}}
  - {at: 25s, action: kill, target: {names: [relay-1, relay-2]}}
checks:
  enforce:
    - {target: T9}
    - {target: T10}
    - {target: T14}
