# A viewer joins behind a long uplink queue, so its first class clock is ahead and must step back.
seed: 101452
duration: 31s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    joins: [{at: 8.492s, share: 0.3}]
    link_changes: [{at: 8.428s, duration: 6.539s, up: {delay: 1.483s}}]
checks: {enforce: [{target: safety}, {target: T19}, {target: convergence}]}
