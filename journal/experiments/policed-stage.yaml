# A speaker behind a policer with 39% random loss gets three times its rate, so no fragment of a page passes.
seed: 1
duration: 44s
cluster: {regions: [west], relays_per_region: 1}
link_classes:
  policed:
    base: bad
    up: {delay: 9ms, loss: 0, burst_loss: 0.05, cap: 420000, queue: 800ms, policer: true}
    down: {delay: 62ms, loss: 0.39, burst_loss: 0, cap: 440000, queue: 120ms, policer: true, reorder: 0.29}
links: {policed: 1, clean: 1}
classes:
  - viewers: 6
    media: {teacher_video: {layers: [{bitrate: 57000, frame_rate: 10}]}, audio: {bitrate: 64000, min_pause: 0s, max_pause: 0s}}
    stage: {interval: 0s, stay: 60s, leave_share: 0, bursts: [{at: 6s, count: 4}]}
    joins: [{at: 1s, over: 1s, share: 1}]
checks:
  enforce: [{target: T10}]
