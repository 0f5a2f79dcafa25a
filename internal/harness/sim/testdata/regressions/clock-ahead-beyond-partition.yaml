# The class clock steps forward on the side of a partition that lacks the teacher.
seed: 104532
duration: 31s
cluster: {regions: [west, east, north], floors: 1, cores: 3, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 2, region: east, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 4.974s, action: partition, target: {region: east, select: all}, cut: all, client_regions: [west], duration: 5s}
  - {at: 4.974s, action: partition, target: {names: [core-1, core-3]}, cut: clients, duration: 5s}
  - {at: 6.158s, action: clock_step, target: {region: north}, step: 5.325s}
checks: {enforce: [{target: safety}, {target: T19, metrics: [path_recovery_violations]}, {target: convergence}]}
