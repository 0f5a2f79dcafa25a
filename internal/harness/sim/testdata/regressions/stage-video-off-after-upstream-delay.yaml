# Frames that were late before the core counted as a queue on the clean links of speakers, who then kept their video off.
seed: 44102354
duration: 37s
cluster: {regions: [west, east], floors: 5, cores: 6, shards: 1, relays_per_region: 5, workers_per_relay: 2}
link_classes:
  custom:
    base: bad
    up: {delay: 9ms, loss: 0.2, burst_loss: 0, cap: 1522000, policer: true, duplicate: 0.08, mtu: 1280}
    down: {delay: 9ms, loss: 0.05, burst_loss: 0, cap: 2090000, queue: 767ms, policer: true, reorder: 0.03, duplicate: 0.2}
links: {clean: 2, custom: 3}
classes:
  - viewers: 6
    region: east
    media:
      teacher_video:
        layers: [{bitrate: 37000, frame_rate: 10}, {bitrate: 207000, frame_rate: 10}, {bitrate: 289000, frame_rate: 10}]
        keyframe_interval: 1s
        keyframe_ratio: 3
        size_variation: 0.42
        temporal_layer_count: 2
      strokes: {rate: 0}
      student_video: {layers: []}
      audio: {bitrate: 64000, size_variation: 0.46}
    stage: {interval: 1.791s, start: 5.279s, stay: 14.35s..28.7s, leave_share: 1.0, bursts: [{at: 10.175s, count: 3}, {at: 10.192s, count: 1}]}
    joins: [{at: 8.901s, over: 271ms, share: 0.3}, {at: 10.183s, over: 2ms, share: 0.3}]
    storms: [{at: 0s, over: 16ms, share: 0.3, hold: 0s}, {at: 0s, over: 8ms, share: 1.0, hold: 0s}]
    hand_audits: [34s]
  - viewers: 7
    region: east
    media:
      teacher_video:
        layers: [{bitrate: 150000, frame_rate: 30}, {bitrate: 450000, frame_rate: 30}]
        keyframe_interval: 2s
        keyframe_ratio: 2
        size_variation: 0.41
        temporal_layer_count: 2
      strokes: {rate: 60, min_point_count: 1, max_point_count: 8}
    stage: {interval: 1.189s, start: 4.069s, stay: 12.086s..24.172s, leave_share: 0.3, bursts: [{at: 9.405s, count: 12}, {at: 10.139s, count: 3}]}
    storms:
      - {at: 4.397s, over: 142ms, share: 0.3, hold: 0s, withdraw_share: 0.5, withdraw_after: 1ms..1s}
      - {at: 13.099s, over: 27ms, share: 1.0, hold: 0s, taps: 2, tap_interval: 1ms..400ms, withdraw_share: 0.5, withdraw_after: 1ms..1s}
    interruptions:
      - {at: 13.91s, over: 3ms, who: {share: 0.5, role: volunteers}, action: pause, duration: 5.392s}
      - {at: 7.644s, over: 42ms, who: {share: 0.01}, action: forbidden_media, duration: 270ms}
      - {at: 15.243s, over: 12ms, who: {share: 0.3}, action: address_change, duration: 186ms}
      - {at: 10.024s, over: 37ms, who: {share: 1.0, role: volunteers}, action: address_change, duration: 639ms}
      - {at: 15.054s, who: {role: teacher}, action: rejoin, duration: 7.863s}
      - {at: 12.009s, who: {role: teacher}, action: pause, duration: 4.857s}
    hand_audits: [34s]
faults:
  - {at: 1.35s, action: clock_step, target: {role: relay, select: busiest}, step: 25.001s, optional: true}
  - {at: 1.431s, action: impair, target: {serves: speakers}, direction: both, link: {duplicate: 0.29, burst_loss: 0.6, burst_duration: 470ms}, duration: 5.26s, optional: true}
  - {at: 6.539s, action: partition, target: {region: west, select: all}, direction: outbound, duration: 7.196s, optional: true}
  - {at: 8.403s, action: clock_step, target: {serves: speakers}, step: 18.672s, optional: true}
  - {at: 8.749s, action: clock_step, target: {role: relay, select: busiest}, step: 375ms, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
