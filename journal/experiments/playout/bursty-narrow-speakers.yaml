# Three students speak, and half of all links are narrow and lose 35% in bursts.
seed: 1
duration: 30s
cluster: {regions: [west, east], round_trip: 60ms, relays_per_region: 1}
link_classes:
  narrow: {base: fair, both: {delay: 45ms, loss: 0, burst_loss: 0.35, burst_duration: 80ms, cap: 450000}}
links: {clean: 1, narrow: 1}
classes:
  - {name: history, viewers: 6, joins: [{at: 0s, over: 1s, share: 1}], media: {teacher_video: {layers: [{bitrate: 150000, frame_rate: 15}]}}, stage: {interval: 0s, stay: 60s, leave_share: 0, bursts: [{at: 4s, count: 3}]}}
checks:
  enforce: [{target: T7}]
