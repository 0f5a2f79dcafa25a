# The class clock restarts, and relays without a path repeat a heartbeat of the abandoned timeline.
seed: 30041800
duration: 33s
cluster: {regions: [west, east, north], floors: 1, cores: 1, shards: 1, relays_per_region: 2, gateways_per_region: 2}
links: {clean: 1}
clocks: {max_offset: 10m0s}
classes:
  - viewers: 4
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    interruptions: [{at: 2.246s, who: {role: teacher}, action: restart, duration: 8.454s}]
faults:
  - {at: 5.751s, action: restart, target: {names: [core-1, relay-1, relay-4]}, duration: 5.56s}
  - {at: 9.859s, action: partition, target: {region: west, select: all}, cut: all, client_regions: [east], duration: 5s}
  - {at: 9.859s, action: partition, target: {names: [relay-2, relay-6]}, cut: clients, duration: 2s}
checks:
  enforce: [{target: T19, metrics: [path_recovery_violations]}]
