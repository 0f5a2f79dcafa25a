# Narrow links of the reference workload lose their relays with a region.
seed: 1
duration: 21s
cluster: {regions: [west, east], floors: 3, cores: 4, relays_per_region: 3}
link_classes:
  narrow-fair: {base: fair, both: {cap: 500000}}
  narrow-poor: {base: poor, both: {cap: 600000}}
  narrow-bad: {base: bad, both: {cap: 750000}}
links: {clean: 2, narrow-fair: 1, narrow-poor: 1, narrow-bad: 1}
classes:
  - {name: physics, viewers: 80, region: west}
faults:
  - {at: 15s, action: kill, target: {region: east, select: all}}
checks: {enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T15}, {target: T18}]}
