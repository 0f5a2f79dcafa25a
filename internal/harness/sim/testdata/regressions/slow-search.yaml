# The only live path ends at the ninth relay of the list, and each relay without a path held up the next dial.
seed: 481
duration: 30s
cluster: {regions: [west, east, north, south, centre, coast], floors: 1, cores: 2, shards: 1, relays_per_region: 1, relays: {west: 4}}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 5.614s, action: pause, target: {role: core}, duration: 7.282s}
  - {at: 6.792s, action: partition, target: {region: east, select: all}, duration: 5.218s}
checks:
  enforce: [{target: T19, metrics: [path_recovery_violations]}]
