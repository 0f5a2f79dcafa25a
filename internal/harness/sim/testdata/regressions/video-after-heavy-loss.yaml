# Links lose 88% for 37 s, which looks like a policer.
seed: 30007262
duration: 58s
cluster: {regions: [west, east, north], floors: 1, cores: 2, shards: 1, relays_per_region: 3}
links: {clean: 1}
classes:
  - viewers: 15
    media: {teacher_video: {layers: [{bitrate: 32000, frame_rate: 15}], keyframe_ratio: 5, size_variation: 0.71}, strokes: {rate: 0}}
    stage: {interval: 0s}
    link_changes: [{at: 4.981s, duration: 37.383s, both: {duplicate: 0.44, loss: 0.88}}]
    viewer_regions: [north]
faults:
  - {at: 4.483s, action: kill, target: {names: [core-1]}}
  - {at: 6.602s, action: kill, target: {names: [relay-8]}}
  - {at: 11.276s, action: add, target: {role: relay}}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
