# Students join behind policers of 507 kbit/s with 39% loss. The voices fill them, so the board is still missing 20 s later.
seed: 1
duration: 32s
cluster: {regions: [west], floors: 1, cores: 3, shards: 1, relays_per_region: 2}
link_classes:
  custom:
    base: bad
    up: {delay: 68ms, loss: 0, burst_loss: 0.39, burst_duration: 145ms}
    down: {delay: 43ms, loss: 0.39, burst_loss: 0, cap: 507000, queue: 432ms, policer: true}
links: {custom: 1}
classes:
  - viewers: 6
    media:
      strokes: {rate: 60, min_point_count: 1, max_point_count: 8}
      audio: {bitrate: 64000, low_bitrate: 0}
    stage: {interval: 1.1s, start: 8s, stay: 2s..4s, leave_share: 0.0}
    joins: [{at: 8s, over: 4s, share: 1.0}]
    stroke_bursts: [{at: 2s, count: 1000}, {at: 4s, count: 1000}, {at: 6s, count: 1000}]
checks:
  enforce:
    - {target: safety}
    - {target: convergence}
