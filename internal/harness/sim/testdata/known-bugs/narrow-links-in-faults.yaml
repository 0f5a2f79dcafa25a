# Most links are narrow and lossy, and hubs, relays and the teacher's core fail during promotions.
seed: 1
duration: 44s
cluster: {regions: [west, east, north], floors: 3, cores: 3, relays_per_region: 3}
link_classes:
  narrower: {base: bad, both: {cap: 620000}}
  narrow: {base: bad, both: {cap: 800000}}
links: {narrower: 2, narrow: 1, clean: 1}
classes:
  - {name: physics, viewers: 20, region: west, stage: {start: 6s, interval: 2s, stay: 5s..8s}}
faults:
  - {at: 12s, action: restart, duration: 3s, target: {role: core, serves: teacher}}
  - {at: 18s, action: restart, duration: 3s, target: {role: relay, select: busiest}}
  - {at: 24s, action: pause, duration: 1s, target: {role: core, serves: teacher}}
  - {at: 30s, action: restart, duration: 2s, target: {tier: hub, region: east}}
  - {at: 35s, action: restart, duration: 5s, target: {region: west, select: all}}
checks: {enforce: [{target: T15}]}
