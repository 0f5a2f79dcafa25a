# A viewer on a bad link lacks a large board after a pause, and the reservation for its frozen picture slowed the catch-up.
seed: 1
duration: 30s
cluster: {regions: [west], floors: 1, cores: 1, shards: 1, relays_per_region: 1}
link_classes: {custom: {base: bad, up: {loss: 0, burst_loss: 0}, down: {loss: 0.3, burst_loss: 0, cap: 418000}}}
links: {custom: 1}
classes:
  - viewers: 1
    media:
      teacher_video: {layers: [{bitrate: 150000, frame_rate: 15}]}
      strokes: {rate: 1, min_point_count: 100, max_point_count: 100}
      audio: {bitrate: 12000}
    stage: {interval: 0s}
    joins: [{at: 6s, over: 1ms, share: 1}]
    stroke_bursts: [{at: 2s, count: 500}, {at: 4s, count: 500}]
checks:
  enforce: [{target: convergence, metrics: [unconverged_board]}]
