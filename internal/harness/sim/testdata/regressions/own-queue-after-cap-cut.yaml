# A cut of the cap leaves a queue of 1.6 s. The search for another relay then kept that queue full with handshakes.
seed: 102239
duration: 34s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1, relays: {west: 6}}
links: {clean: 1}
classes:
  - viewers: 2
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 2.882s, start: 4.777s}
    link_changes: [{at: 3.408s, duration: 1s, competing_flows: 2}, {at: 4.375s, duration: 5s, down: {cap: 286000, queue: 1.625s}}]
checks:
  enforce: [{target: T19, metrics: [path_recovery_violations]}]
