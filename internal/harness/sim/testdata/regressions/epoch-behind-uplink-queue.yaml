# A teacher whose capped uplink had a long queue lost the epoch again and again.
seed: 60300125
duration: 33s
cluster: {regions: [west, east], floors: 1, cores: 3, shards: 1, relays_per_region: 5}
link_classes:
  custom:
    base: bad
    up: {delay: 15ms, loss: 0.39, burst_loss: 0, queue: 818ms, policer: true, reorder: 0.04, mtu: 1280}
    down: {delay: 7ms, loss: 0.39, burst_loss: 0, cap: 493000, queue: 481ms, policer: true}
links: {fair: 2, poor: 1, bad: 1, custom: 2}
classes:
  - viewers: 3
    region: west
    media:
      teacher_video:
        layers: [{bitrate: 150000, frame_rate: 30}, {bitrate: 450000, frame_rate: 30}]
        keyframe_interval: 1s
        keyframe_ratio: 2
        size_variation: 0.2
        temporal_layer_count: 1
      strokes: {rate: 10}
    stage: {interval: 718ms, start: 5.44s, stay: 350ms..700ms, leave_share: 0.0, bursts: [{at: 7.565s, count: 2}]}
    joins: [{at: 7.183s, over: 36ms, share: 1.0}]
    stroke_bursts: [{at: 4.975s, count: 20}]
    link_changes: [{at: 7.905s, duration: 8s, who: {role: teacher}, up: {cap: 101000, queue: 792ms}}]
    talk: {max_voices: 5, turn: 328ms}
    hand_audits: [30s]
faults:
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
