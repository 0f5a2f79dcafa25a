# A region is cut off just after its viewers joined. They keep the teacher's audio, and have no standby yet.
seed: 1
duration: 19s
cluster: {regions: [west, east, north], cores: 3, relays_per_region: 1}
links: {clean: 1}
classes:
  - {name: history, viewers: 12, region: west, viewer_regions: [east], stage: {interval: 0s}, joins: [{at: 6700ms, over: 200ms, share: 1}]}
faults:
  - {at: 8s, action: partition, direction: inbound, duration: 6s, target: {region: east, select: all}}
checks:
  enforce: [{target: T15, metrics: [video_resumed_max]}]
