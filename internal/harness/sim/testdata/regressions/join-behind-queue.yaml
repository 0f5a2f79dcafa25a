# A viewer joins behind a standing queue, which puts its class clock 110 ms behind, and plays at the delay of a lossy link.
seed: 9000101
duration: 29s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
  - viewers: 7
    media: {teacher_video: {layers: [{bitrate: 75000, frame_rate: 10}]}, strokes: {rate: 0}, audio: {bitrate: 64000, min_pause: 0s, max_pause: 0s}}
    stage: {interval: 0s}
    link_changes: [{at: 6.882s, duration: 7.596s, competing_uploads: 2, both: {cap: 793000}}, {at: 3.733s, duration: 8.664s, competing_flows: 1, both: {cap: 730000}}]
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
