# After an outage all nine relays answer a joiner's dials at once, and seven of the handshakes are abandoned.
seed: 9004126
duration: 30s
cluster: {regions: [west, east, north], floors: 1, cores: 1, shards: 1, relays_per_region: 4}
links: {poor: 2}
classes:
  - viewers: 6
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 1.239s, stay: 19.351s..38.702s}
    link_changes: [{at: 5.532s, duration: 6.755s, up: {outage: true}}]
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
