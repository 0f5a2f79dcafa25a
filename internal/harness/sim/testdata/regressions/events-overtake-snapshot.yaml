# A viewer is far behind after a pause, and the events after its snapshot arrive before the snapshot.
seed: 102449
duration: 1m2s
cluster: {floors: 1, cores: 2, shards: 1, relays_per_region: 3}
links: {clean: 1}
classes:
  - viewers: 2
    media: {teacher_video: {layers: []}, strokes: {rate: 60, min_point_count: 1}, audio: {bitrate: 48000}}
    stage: {interval: 0s}
    interruptions: [{at: 12.068s, action: pause, duration: 34.892s}]
checks: {enforce: [{target: safety}, {target: T19}, {target: convergence}]}
