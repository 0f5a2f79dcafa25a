# The lossy reference links with the least room, through the deaths of a region and of the teacher's core.
seed: 1
duration: 26s
cluster: {regions: [west, east, north], floors: 3, cores: 3, relays_per_region: 2}
link_classes:
  fair-450: {base: fair, both: {cap: 450000}}
  poor-480: {base: poor, both: {cap: 480000}}
  poor-640: {base: poor, both: {cap: 640000}}
  bad-480: {base: bad, both: {cap: 480000}}
  bad-620: {base: bad, both: {cap: 620000}}
  bad-720: {base: bad, both: {cap: 720000}}
  bad-850: {base: bad, both: {cap: 850000}}
  bad-1100: {base: bad, both: {cap: 1100000}}
links: {clean: 3, fair-450: 1, poor-480: 1, poor-640: 1, bad-480: 1, bad-620: 1, bad-720: 1, bad-850: 1, bad-1100: 1}
classes:
  - {name: physics, viewers: 66, region: west, viewer_regions: [east, east, east, west]}
faults:
  - {at: 12s, action: restart, duration: 2s, target: {role: core, serves: teacher}}
  - {at: 19s, action: kill, target: {region: east, select: all}}
checks: {enforce: [{target: T1}, {target: T2}, {target: T15}]}
