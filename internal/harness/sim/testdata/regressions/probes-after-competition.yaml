# Competing flows leave an estimate of 86 kbit/s, whose probes are smaller than the packet that set the base delay.
seed: 9000367
duration: 31s
cluster: {floors: 5, cores: 3, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 3
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
  - viewers: 4
    media:
      teacher_video: {layers: [{bitrate: 150000, frame_rate: 30}, {bitrate: 450000, frame_rate: 30}], keyframe_ratio: 1}
      strokes: {rate: 0}
      audio: {bitrate: 12000}
    stage: {interval: 0s}
    joins: [{at: 3.542s, share: 1.0}]
    link_changes: [{at: 4.811s, duration: 7.188s, competing_flows: 2, both: {cap: 682000}}]
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
