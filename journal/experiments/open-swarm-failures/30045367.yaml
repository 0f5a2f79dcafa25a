seed: 30045367
duration: 37s
cluster: {regions: [west, east], floors: 1, cores: 3, shards: 1, relays_per_region: 5}
links: {clean: 1}
clocks: {max_offset: 10m0s, max_drift_ppm: 200}
classes:
  - viewers: 7
    region: west
    media:
      teacher_video:
        layers: [{bitrate: 150000, frame_rate: 30}, {bitrate: 450000, frame_rate: 30}]
        keyframe_interval: 1s
        keyframe_ratio: 6
        size_variation: 0.01
        temporal_layer_count: 2
      strokes: {rate: 10, min_point_count: 100, max_point_count: 100}
    stage: {interval: 2.183s, start: 4.691s, stay: 351ms..702ms, leave_share: 1.0, bursts: [{at: 1.562s, count: 1}, {at: 4.51s, count: 1}]}
    joins: [{at: 4.636s, over: 251ms, share: 0.3}, {at: 2.378s, over: 68ms, share: 0.3}, {at: 4.608s, over: 16ms, share: 1.0}]
    quizzes: [{at: 7.811s, duration: 5s, answers: {at: 7.811s, over: 3s, share: 0.7}, second_tap_share: 0.5, second_tap_after: 1ms..1s, late_share: 0.3}]
    link_changes:
      - {at: 2.003s, duration: 347ms, who: {share: 0.5, role: viewers}, both: {outage: true}}
      - {at: 6.708s, duration: 268ms, who: {share: 0.01, role: volunteers}, both: {mtu: 300, duplicate: 0.8}}
    interruptions:
      - {at: 5.068s, over: 332ms, who: {share: 0.3}, action: rejoin, duration: 5.36s}
      - {at: 3.29s, over: 12ms, who: {share: 1.0, role: volunteers}, action: address_change, duration: 6.719s}
      - {at: 12.341s, over: 48ms, who: {share: 0.01, role: volunteers}, action: second_device}
    small_screen_share: 1
    data_saver_share: 0.0
    talk: {max_voices: 2, turn: 2.89s}
    hand_audits: [34s]
faults:
  - {at: 5.086s, action: pause, target: {names: [relay-2, relay-6, relay-8]}, stagger: 11ms, duration: 8.376s, optional: true}
  - {at: 5.947s, action: restart, target: {role: relay, select: busiest}, duration: 140ms, repeat: 2, interval: 570ms, optional: true}
  - {at: 6.837s, action: restart, target: {names: [floor-1], role: floor}, disk: power_loss, duration: 79ms, optional: true}
  - {at: 7.093s, action: restart, target: {role: floor, select: leader}, disk: power_loss, duration: 5.498s, optional: true}
  - {at: 7.791s, action: restart, target: {role: floor, select: leader}, disk: power_loss, duration: 802ms, optional: true}
  - {at: 7.819s, action: restart, target: {role: floor, select: leader}, disk: power_loss, duration: 8.805s, optional: true}
  - {at: 8.557s, action: partition, target: {region: west, select: all}, direction: inbound, duration: 1.814s, optional: true}
  - {at: 8.589s, action: partition, target: {role: gateway, select: all}, direction: outbound, duration: 477ms, cut: all, client_regions: [west], optional: true}
  - {at: 11.785s, action: partition, target: {region: east, select: all}, direction: both, duration: 8.33s, optional: true}
  - {at: 12.23s, action: impair, target: {tier: hub, region: west, select: all}, direction: both, link: {mtu: 300}, peers: {names: [relay-3]}, duration: 6.531s, after: {request: accept, phase: sent, delay: 31ms, within: 4s}, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
