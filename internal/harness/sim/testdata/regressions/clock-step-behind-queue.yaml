# The class clock steps while a bulk flow keeps the viewers' queues full, so that no precise measurement follows.
seed: 9000116
duration: 29s
cluster: {regions: [east, north, south, centre, coast], floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 6
    media: {teacher_video: {layers: []}, strokes: {rate: 0}, audio: {bitrate: 48000}}
    stage: {interval: 0s}
    link_changes: [{at: 6.434s, duration: 7.797s, competing_flows: 2, both: {cap: 517000}}]
    viewer_regions: [coast]
faults:
  - {at: 6.822s, action: clock_step, target: {select: busiest, standbys: also}, step: 27m53.129s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
