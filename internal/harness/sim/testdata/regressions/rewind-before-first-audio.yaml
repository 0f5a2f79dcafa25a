# The class clock steps back at a joiner that has shown pictures and played no audio. No picture may be shown twice.
seed: 80001534
duration: 37s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
  - viewers: 5
    media: {teacher_video: {layers: [{bitrate: 32000, frame_rate: 10}]}, strokes: {rate: 0}}
    stage: {interval: 0s}
    link_changes: [{at: 2.452s, duration: 8.191s, up: {delay: 1.13s}}]
faults:
  - {at: 5.893s, action: partition, target: {region: east, select: all}, cut: all, duration: 2s}
  - {at: 5.893s, action: partition, target: {names: [relay-1]}, cut: clients, duration: 2s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
