# Viewers on bad links lose their relay and their standby at once, and reconnect to two added relays.
seed: 48200
duration: 20s
cluster: {regions: [west], relays: {west: 4}}
links: {bad: 1}
classes:
  - name: physics
    viewers: 60
    joins: [{at: 500ms, over: 2s, share: 1}]
faults:
  - {at: 7s, action: add, target: {role: relay, region: west, count: 2}}
  - {at: 12s, action: kill, target: {names: [relay-1, relay-2]}}
checks: {enforce: [{target: T14, metrics: [hearing_again_p99]}]}
