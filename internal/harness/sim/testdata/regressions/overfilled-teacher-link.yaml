# A cut of the teacher's cap fills a deep queue, which headers, acknowledgements and the other cores then kept full.
seed: 1
duration: 14s
cluster: {regions: [west], floors: 1, cores: 3, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    stage: {interval: 0s}
    link_changes: [{at: 3s, duration: 10s, who: {role: teacher}, both: {cap: 170000, queue: 1.3s}}]
checks:
  enforce: [{target: T19, metrics: [path_recovery_violations]}]
