# A clean link loses 30% for 6 s. The swarm's quiet end is too short to show that the delay then returns.
seed: 1
duration: 72s
cluster: {regions: [west], floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 2
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    link_changes: [{at: 5s, duration: 6s, both: {loss: 0.3}}]
checks:
  enforce: [{target: convergence}]
