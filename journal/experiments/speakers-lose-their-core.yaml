# Lossy speakers lose the teacher's core with its region.
seed: 1
duration: 20s
cluster: {regions: [west, east, north], floors: 3, cores: 3, relays_per_region: 1}
link_classes: {n: {base: bad, both: {cap: 500000}}}
links: {clean: 1, n: 2, bad: 2}
classes:
  - {name: physics, viewers: 7, region: west, stage: {start: 4s, interval: 1s, stay: 8s..8500ms}}
faults:
  - {at: 12s, action: kill, target: {region: west, select: all}}
checks: {enforce: [{target: T1}, {target: T15}]}
