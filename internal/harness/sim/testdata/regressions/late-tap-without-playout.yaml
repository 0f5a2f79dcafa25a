# A student who has played nothing taps 4.8 s after the close. The refusal is right, and must not fail the check.
seed: 75004195
duration: 29s
cluster: {regions: [west, east, north], floors: 3, cores: 1, shards: 1, relays_per_region: 3, round_trip: 70ms..100ms}
links: {bad: 1}
classes:
  - viewers: 4
    region: west
    media:
      teacher_video:
        layers: [{bitrate: 25000, frame_rate: 10}, {bitrate: 150000, frame_rate: 10}, {bitrate: 349000, frame_rate: 10}]
        keyframe_interval: 2s
        keyframe_ratio: 9
        size_variation: 0.29
        temporal_layer_count: 1
      strokes: {rate: 10}
      student_video: {layers: []}
    stage: {interval: 3.068s, start: 7.631s, stay: 650ms..1.3s, leave_share: 0.3, bursts: [{at: 6.366s, count: 2}, {at: 3.894s, count: 12}]}
    joins: [{at: 5.052s, over: 211ms, share: 1.0}, {at: 3.191s, over: 66ms, share: 0.3}, {at: 5.936s, over: 263ms, share: 0.3}]
    storms: [{at: 6.37s, over: 11ms, share: 1.0, hold: 0s, taps: 4, tap_interval: 1ms..400ms}]
    quizzes: [{at: 4.881s, duration: 5s, answers: {at: 4.881s, over: 3s, share: 0.7}, second_tap_share: 0.0, second_tap_after: 1ms..1s, late_share: 0.3}]
    link_changes:
      - {at: 6.578s, duration: 7.181s, who: {share: 0.01, role: volunteers}, both: {mtu: 1000}}
      - {at: 6.474s, duration: 6.278s, who: {share: 1.0}, competing_flows: 1, both: {cap: 1298000}}
      - {at: 3.526s, duration: 882ms, who: {share: 1.0}, up: {outage: true}}
      - {at: 5.29s, duration: 4.78s, who: {share: 1.0}, up: {loss: 0.67, delay: 11ms}}
    interruptions:
      - {at: 3.51s, over: 3ms, who: {share: 1.0, role: viewers}, action: rejoin, duration: 6.951s}
      - {at: 6.477s, over: 119ms, who: {share: 0.01, role: viewers}, action: rejoin, duration: 4.585s}
      - {at: 6.003s, over: 12ms, who: {share: 0.3, role: volunteers}, action: pause, duration: 8.713s}
      - {at: 5.687s, who: {role: teacher}, action: rejoin, duration: 8.994s}
    hand_audits: [26s]
faults:
  - {at: 7.766s, action: pause, target: {role: relay, select: busiest}, duration: 5.749s, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
