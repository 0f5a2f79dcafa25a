# With three speakers, a late joiner on a narrow and lossy downlink needs over 30 s for the shown page of 900 KB.
seed: 1
duration: 50s
cluster: {regions: [west], relays_per_region: 2}
link_classes:
  mobile:
    base: bad
    both: {delay: 80ms, jitter: 10ms, loss: 0, burst_loss: 0, cap: 4000000, queue: 400ms}
links: {mobile: 1}
classes:
  - viewers: 8
    joins: [{at: 0s, over: 1s, share: 1}, {at: 14s, over: 1s, share: 1}]
    media:
      audio: {low_bitrate: 0}
      teacher_video: {layers: [{bitrate: 100000, frame_rate: 15}]}
      strokes: {rate: 2, min_point_count: 90, max_point_count: 100}
    stroke_bursts: [{at: 1s, count: 900}, {at: 6s, count: 900}]
    stage: {interval: 0s, stay: 50s, leave_share: 0, bursts: [{at: 11s, count: 3}]}
    link_changes:
      - {at: 13s, who: {role: viewers}, both: {loss: 0.08, burst_loss: 0.29, burst_duration: 65ms}, down: {cap: 580000}}
checks:
  enforce: [{target: safety}, {target: T1}]
