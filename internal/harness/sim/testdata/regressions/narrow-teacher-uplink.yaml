# The teacher's uplink carries its audio once, and not to two cores.
seed: 1
duration: 30s
cluster: {regions: [west, east, north], floors: 1, cores: 3, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 3
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    link_changes: [{at: 6s, duration: 20s, who: {role: teacher}, up: {cap: 125000, queue: 1.838s}}]
checks:
  enforce: [{target: T19, metrics: [path_recovery_violations]}]
