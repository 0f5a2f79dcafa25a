# All servers share one CPU, so each relay has about 0.4. From 28 s after the command's start, spin on that CPU for 24 s.
seed: 1
duration: 62s
cluster: {regions: [west], relays_per_region: 2, cpus: 1, floors: 1, shards: 1, cores: 2}
links: {clean: 6, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 4600
    joins: [{at: 4s, over: 32s, share: 1}]
    leaves: [{at: 49s, over: 1s, share: 0.9}]
  - name: poetry
    viewers: 150
    joins: [{at: 1s, over: 2s, share: 1}]
checks:
  surges: [{name: overload, at: 4s, until: 50s, classes: [physics], overload: true}]
  enforce: [{target: T20}, {target: T21}]
