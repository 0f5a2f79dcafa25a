# Students join while every relay is paused. Their handshakes then fill a narrow link's queue, which the relay took for the empty path.
seed: 1
duration: 24s
cluster: {regions: [west, east, north], floors: 1, cores: 3, shards: 1, relays_per_region: 3}
link_classes:
  mobile: {base: clean, both: {delay: 40ms}, down: {cap: 380000, queue: 1200ms}}
links: {mobile: 1}
classes:
  - viewers: 16
    joins: [{at: 0s, over: 1s, share: 0.25}, {at: 5s, over: 500ms, share: 1}]
    media:
      teacher_video: {layers: [{bitrate: 100000, frame_rate: 10}]}
      strokes: {rate: 10, min_point_count: 100, max_point_count: 100}
    stage: {start: 3s, interval: 1s, stay: 2s..4s}
faults:
  - {at: 4.5s, action: pause, target: {role: relay, select: all}, duration: 2.5s}
checks:
  enforce: [{target: safety}, {target: T19, metrics: [path_recovery_violations]}]
