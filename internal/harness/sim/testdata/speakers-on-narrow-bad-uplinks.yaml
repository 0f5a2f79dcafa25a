# The copies of both audio layers would leave these speakers' video no room, so they must send only the low layer.
seed: 1
duration: 24s
cluster: {regions: [west], floors: 1, shards: 1, cores: 2, relays_per_region: 1}
link_classes: {bad-450: {base: bad, both: {cap: 450000}}}
links: {bad-450: 2, clean: 1}
classes:
  - {viewers: 6, stage: {start: 7s, interval: 3s, stay: 5s..8s}}
checks:
  enforce: [{target: T2, metrics: [student_video_frozen, student_video_on_time], links: [clean]}]
