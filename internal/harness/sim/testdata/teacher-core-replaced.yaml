# Gateways replaced the core of a teacher who was cut off with it, and viewers who reached both sides then left that core.
seed: 1
duration: 40s
cluster: {regions: [west, east, north], floors: 3, cores: 6, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 9, region: east, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 5s, action: partition, target: {names: [gateway-2, floor-2, core-2, relay-2]}, duration: 30s}
  - at: 5s
    action: partition
    target: {names: [core-1, core-3, core-4, core-5, core-6, relay-1, relay-3]}
    cut: clients
    client_regions: [east]
    duration: 30s
checks: {enforce: [{target: safety}, {target: T19, metrics: [path_recovery_violations]}]}
