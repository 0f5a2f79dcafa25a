# Regions are cut off from lossy viewers' nodes, with up to four speakers.
seed: 1
duration: 56s
cluster: {regions: [west, east, north], floors: 3, cores: 3, relays_per_region: 1, shards: 1}
links: {fair: 1, poor: 1, bad: 2}
classes:
  - name: physics
    viewers: 28
    region: west
    joins: [{at: 500ms, over: 2s, share: 1}]
    stage: {start: 4s, interval: 2s, stay: 5s..8s}
    media: {teacher_video: {layers: [{bitrate: 150000, frame_rate: 15}, {bitrate: 450000, frame_rate: 30}]}}
faults:
  - {at: 11s, action: partition, direction: both, duration: 4s, target: {region: west, select: all}}
  - {at: 18300ms, action: partition, direction: inbound, duration: 4s, target: {region: north, select: all}}
  - {at: 25600ms, action: partition, direction: outbound, duration: 4s, target: {region: east, select: all}}
  - {at: 32900ms, action: partition, direction: both, duration: 4s, target: {region: north, select: all}}
  - {at: 40200ms, action: partition, direction: inbound, duration: 4s, target: {region: west, select: all}}
  - {at: 47500ms, action: partition, direction: outbound, duration: 4s, target: {region: north, select: all}}
checks: {enforce: [{target: safety}, {target: T15}]}
