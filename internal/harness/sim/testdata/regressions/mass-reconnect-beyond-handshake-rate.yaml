# As regressions/mass-reconnect.yaml, but equal to 2,100 viewers for each worker, at 0.5 ms a second each. Some waited for over 10 s.
seed: 1
duration: 36s
cluster: {regions: [west], relays: {west: 4}, relay_slowdown: 100}
links: {clean: 6, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 42
    joins: [{at: 500ms, over: 11s, share: 1}]
  - name: algebra
    viewers: 5
    joins: [{at: 15s, over: 1s, share: 1}]
faults:
  - {at: 14s, action: add, target: {role: relay, region: west, count: 2}}
  - {at: 19s, action: kill, target: {names: [relay-1, relay-2]}}
checks:
  surges: [{name: reconnect, at: 19s, until: 36s, overload: true}]
  enforce: [{target: T14, metrics: [viewers_refused_audio]}]
