seed: 30040822
duration: 31s
cluster: {regions: [west, east, north, south], floors: 3, cores: 4, shards: 1, relays_per_region: 1, relays: {north: 2}}
links: {clean: 1, fair: 2, bad: 3}
clocks: {max_offset: 10m0s, max_drift_ppm: 200}
classes:
  - viewers: 5
    region: east
    media:
      teacher_video:
        layers: [{bitrate: 23000, frame_rate: 10}, {bitrate: 161000, frame_rate: 10}]
        keyframe_interval: 1s
        keyframe_ratio: 7
        size_variation: 0.6
        temporal_layer_count: 2
      strokes: {rate: 1}
    stage: {interval: 0s, stay: 527ms..1.054s, leave_share: 0.3, bursts: [{at: 5.154s, count: 2}]}
    joins: [{at: 0s, over: 22ms, share: 0.3}]
    stroke_bursts: [{at: 5.164s, count: 5}, {at: 4.059s, count: 100}]
    quizzes: [{at: 5.443s, duration: 5s, answers: {at: 5.443s, over: 3s, share: 0.7}, second_tap_share: 0.0, second_tap_after: 1ms..1s, late_share: 0.3}]
    link_changes:
      - {at: 5.76s, duration: 8.813s, who: {share: 0.3}, both: {loss: 0.2, delay: 86ms}}
      - {at: 5.9s, duration: 3.072s, who: {role: teacher}, both: {duplicate: 0.56, delay: 171ms}}
    small_screen_share: 1
    data_saver_share: 0.3
    hand_audits: [28s]
  - viewers: 7
    region: east
    media:
      teacher_video: {layers: [{bitrate: 63000, frame_rate: 15}], keyframe_interval: 2s, keyframe_ratio: 10, size_variation: 0.8, temporal_layer_count: 1}
      strokes: {rate: 10}
      audio: {bitrate: 64000, size_variation: 0.76, min_pause: 0s, max_pause: 0s}
    stage: {interval: 1.324s, start: 3.59s, stay: 6.786s..13.572s, leave_share: 0.3, bursts: [{at: 3.539s, count: 1}, {at: 1.799s, count: 12}]}
    storms: [{at: 3.584s, over: 496ms, share: 1.0, hold: 3.144s, taps: 5, tap_interval: 1ms..400ms, withdraw_share: 0.5, withdraw_after: 1ms..1s}]
    link_changes: [{at: 5.713s, duration: 5.053s, who: {share: 0.01, role: volunteers}, up: {cap: 174000, queue: 172ms, loss: 0.54}}]
    hand_audits: [28s]
faults:
  - {at: 3.772s, action: partition, target: {names: [gateway-3, relay-3, relay-5]}, direction: inbound, duration: 1.837s, cut: all, optional: true}
  - {at: 4.278s, action: restart, target: {names: [gateway-4]}, duration: 5.424s, optional: true}
  - {at: 4.537s, action: restart, target: {region: east, select: all}, duration: 57ms, repeat: 5, interval: 367ms, optional: true}
  - {at: 5.4s, action: kill, target: {names: [relay-1, relay-2, relay-5]}, optional: true}
  - {at: 5.449s, action: partition, target: {names: [gateway-3, gateway-4, floor-2, floor-3, core-2, core-4, relay-1, relay-2, relay-5]}, direction: outbound, duration: 3.511s, cut: nodes, optional: true}
  - {at: 5.481s, action: kill, target: {names: [gateway-1]}, optional: true}
  - {at: 6.276s, action: restart, target: {role: relay, select: all}, duration: 2.44s, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
