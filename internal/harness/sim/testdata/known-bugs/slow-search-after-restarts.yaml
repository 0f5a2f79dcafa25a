# After repeated restarts of all relays, the search for a live path takes too long.
seed: 481
duration: 30s
cluster: {regions: [west, east, north, south, centre, coast], floors: 1, cores: 2, shards: 1, relays_per_region: 2}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 3.831s, action: restart, target: {role: relay, select: all}, duration: 725ms, repeat: 3, interval: 869ms}
  - {at: 5.614s, action: pause, target: {role: core}, duration: 7.282s}
  - {at: 6.792s, action: partition, target: {region: east, select: all}, duration: 5.218s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
