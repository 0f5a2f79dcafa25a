# Behind a full uplink, the frames that follow each keyframe must reach the students on stage in order, or a small class misses T30.
seed: 1
duration: 30s
cluster: {regions: [west], floors: 1, cores: 3, relays_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 12
    stage: {start: 6s, interval: 3s, stay: 6s..9s}
    link_changes: [{who: {role: teacher}, both: {delay: 20ms, loss: 0.02}, up: {cap: 1000000, queue: 300ms}}]
checks:
  enforce: [{target: T2, metrics: [teacher_video_on_time]}]
  limits: {teacher_video_on_time: 99}
