# A burst of strokes, and its repeats, fill the queue of an uplink that is just wide enough for video.
seed: 20002688
duration: 37s
cluster: {regions: [west, east, north], floors: 1, cores: 3, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 10, min_point_count: 100, max_point_count: 100}, audio: {bitrate: 24000}}
    stage: {interval: 0s}
    stroke_bursts: [{at: 12.874s, count: 31}]
    link_changes: [{at: 9.675s, duration: 8.746s, who: {role: teacher}, both: {cap: 319000, queue: 1.544s}}]
checks:
  enforce: [{target: T19, metrics: [path_recovery_violations]}]
