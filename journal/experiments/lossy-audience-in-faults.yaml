# A lossy audience of the reference workload, through a core's death, a relay's death and a region's loss.
seed: 1
duration: 50s
cluster: {regions: [west, east, north], floors: 3, cores: 6, relays_per_region: 3}
links: {clean: 1, fair: 2, poor: 2, bad: 3}
classes:
  - {name: physics, viewers: 200, region: west}
faults:
  - {at: 18s, action: kill, target: {role: core, serves: teacher}}
  - {at: 29s, action: kill, target: {tier: hub, region: east}}
  - {at: 40s, action: kill, target: {region: north, select: all}}
checks: {enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T15}, {target: T18}]}
