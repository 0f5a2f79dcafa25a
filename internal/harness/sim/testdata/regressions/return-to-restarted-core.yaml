# The teacher returns to a restarted core before the next keyframe. The other core had got the last one from that core.
seed: 1
duration: 12s
cluster: {regions: [west], floors: 1, cores: 2, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {keyframe_interval: 4s}}, stage: {interval: 0s}}]
faults:
  - {at: 5s, action: drain, duration: 100ms, target: {role: core, serves: teacher}}
  - {at: 7s, action: drain, duration: 100ms, target: {role: core, serves: teacher}}
checks:
  enforce: [{target: T2, metrics: [teacher_video_frozen]}]
