# Every core and relay restarts without a quorum, so no node has the class's bans.
seed: 100403
duration: 44s
cluster: {floors: 2, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 12.01s, action: partition, target: {region: east}, duration: 10s}
  - {at: 13.632s, action: restart, target: {select: all}, duration: 1s}
checks: {enforce: [{target: safety}, {target: T19}, {target: convergence}]}
