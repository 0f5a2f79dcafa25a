# New events passed an old one that waited behind a page, until the viewer had to discard some that it had acknowledged.
seed: 33
duration: 34s
cluster: {regions: [west], relays_per_region: 1}
link_classes:
  policed:
    base: bad
    up: {delay: 40ms, loss: 0, burst_loss: 0.39, burst_duration: 96ms}
    down: {delay: 70ms, loss: 0.39, burst_loss: 0, cap: 550000, queue: 268ms, policer: true}
links: {policed: 1}
classes:
  - viewers: 4
    media: {teacher_video: {layers: [{bitrate: 160000, frame_rate: 15}]}, strokes: {rate: 180, min_point_count: 1, max_point_count: 8}}
    stage: {interval: 0s}
    link_changes: [{at: 4s, duration: 10s, who: {role: viewers}, down: {outage: true}}]
checks:
  enforce: [{target: T10}]
