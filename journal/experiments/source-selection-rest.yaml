# No fault. One class has audio only, so that one lost datagram is a whole tick.
seed: 1
duration: 65s
cluster: {regions: [west, east], relays_per_region: 2}
links: {clean: 3, fair: 1, poor: 1, bad: 1}
classes:
  - {name: video, viewers: 24, stage: {interval: 0s}}
  - {name: audio, viewers: 24, stage: {interval: 0s}, media: {teacher_video: {layers: []}}}
