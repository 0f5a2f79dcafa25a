# A student is invited while a deep queue is full, and the handshakes with the cores kept it so.
seed: 1
duration: 17s
cluster: {regions: [west], floors: 1, cores: 3, shards: 1, relays_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 2
    media: {teacher_video: {layers: [{bitrate: 150000, frame_rate: 15}]}, student_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s, bursts: [{at: 8s, count: 2}]}
    link_changes: [{at: 5s, duration: 11s, who: {share: 1}, down: {cap: 140000, queue: 1.8s}}]
checks:
  enforce: [{target: T19, metrics: [path_recovery_violations]}]
