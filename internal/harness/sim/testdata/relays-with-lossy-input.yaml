# Among many faults, five relays get only datagrams of up to 300 bytes, and lose a quarter of those.
seed: 61100057
duration: 37s
cluster: {regions: [west, east, north, south, centre, coast], floors: 3, cores: 6, shards: 2, relays_per_region: 1, workers_per_relay: 2}
links: {clean: 1}
classes:
  - viewers: 2
    region: east
    media:
      teacher_video:
        layers: [{bitrate: 33000, frame_rate: 10}, {bitrate: 184000, frame_rate: 10}, {bitrate: 286000, frame_rate: 10}]
        keyframe_interval: 1s
        keyframe_ratio: 9
        size_variation: 0.63
        temporal_layer_count: 2
      strokes: {rate: 1}
      student_video: {layers: []}
    stage: {interval: 0s, stay: 300ms..600ms, leave_share: 0.3, toggle_share: 0.5, toggle_stay: 1ms..500ms}
    joins: [{at: 7.108s, over: 2ms, share: 1.0}, {at: 4.102s, over: 16ms, share: 1.0}]
    stroke_bursts: [{at: 5.784s, count: 20}]
    storms:
      - {at: 8.205s, over: 524ms, share: 1.0, hold: 195ms, taps: 3, tap_interval: 1ms..400ms}
      - {at: 5.446s, over: 1ms, share: 1.0, hold: 19ms, withdraw_share: 0.5, withdraw_after: 1ms..1s}
    quizzes: [{at: 6.31s, duration: 5s, answers: {at: 6.31s, over: 3s, share: 0.7}, second_tap_share: 0.5, second_tap_after: 1ms..1s, late_share: 0.3}]
    link_changes: [{at: 7.235s, duration: 8.661s, who: {role: teacher}, both: {duplicate: 0.48}}]
    interruptions:
      - {at: 6.294s, over: 3ms, who: {share: 0.5}, action: address_change, duration: 191ms}
      - {at: 9.088s, over: 3ms, who: {share: 0.3, role: volunteers}, action: second_device}
      - {at: 7.761s, over: 2ms, who: {share: 1.0}, action: forbidden_media, duration: 61ms}
      - {at: 6.149s, who: {role: teacher}, action: second_device, region: coast}
      - {at: 6.595s, who: {role: teacher}, action: second_device, region: east}
    hand_audits: [34s]
  - viewers: 8
    region: centre
    media:
      teacher_video: {layers: [{bitrate: 22000, frame_rate: 5}], keyframe_interval: 2s, keyframe_ratio: 3, size_variation: 0.66, temporal_layer_count: 1}
      strokes: {rate: 10}
      audio: {bitrate: 12000, size_variation: 0.7}
    stage: {interval: 0s, stay: 2.928s..5.856s, leave_share: 0.0, toggle_share: 0.5, toggle_stay: 1ms..500ms}
    joins: [{at: 7.527s, over: 99ms, share: 0.3}, {at: 2.082s, over: 49ms, share: 1.0}, {at: 8.521s, over: 4ms, share: 1.0}]
    storms:
      - {at: 7.092s, over: 373ms, share: 0.3, hold: 0s, withdraw_share: 0.5, withdraw_after: 1ms..1s}
      - {at: 0s, over: 13ms, share: 0.3, hold: 0s, withdraw_share: 0.5, withdraw_after: 1ms..1s}
    quizzes: [{at: 7.032s, duration: 5s, answers: {at: 7.032s, over: 3s, share: 0.7}, second_tap_share: 0.5, second_tap_after: 1ms..1s, late_share: 0.3}]
    link_changes:
      - {at: 7.097s, duration: 813ms, who: {share: 0.5, role: volunteers}, both: {loss: 0.01, cap: 2999000, queue: 85ms}}
      - {at: 10.523s, duration: 6.709s, who: {share: 0.3, role: volunteers}, both: {burst_loss: 0.47, burst_duration: 28ms}}
      - {at: 7.116s, duration: 5.848s, who: {share: 0.5, role: volunteers}, up: {burst_loss: 0.47, burst_duration: 551ms}}
    interruptions:
      - {at: 7.112s, over: 54ms, who: {share: 1.0}, action: address_change, duration: 5.397s}
      - {at: 7.12s, over: 22ms, who: {share: 0.5, role: volunteers}, action: address_change, duration: 253ms}
      - {at: 6.797s, over: 16ms, who: {share: 0.5}, action: address_change, duration: 5.573s}
      - {at: 4.767s, who: {role: teacher}, action: restart, duration: 6.271s}
    hand_audits: [34s]
faults:
  - {at: 2.379s, action: impair, target: {role: core, whole_machine: true}, direction: both, link: {jitter: 23ms, reorder: 0.03}, peers: {names: [gateway-1]}, duration: 6.145s, after: {request: invite, phase: sent, delay: 44ms, within: 4s}, optional: true}
  - {at: 4.248s, action: clock_step, target: {tier: hub, region: west, select: all}, step: 65ms, optional: true}
  - {at: 4.29s, action: impair, target: {role: floor, select: leader}, direction: outbound, link: {duplicate: 0.75}, duration: 151ms, repeat: 2, interval: 185ms, optional: true}
  - {at: 4.899s, action: clock_step, target: {names: [floor-1]}, step: -19.116s, optional: true}
  - {at: 5.113s, action: partition, target: {region: west, select: all}, direction: outbound, duration: 1.126s, optional: true}
  - {at: 5.229s, action: partition, target: {region: south, select: all}, direction: both, duration: 453ms, optional: true}
  - {at: 5.277s, action: clock_step, target: {role: core, whole_machine: true}, step: 1.015s, optional: true}
  - {at: 5.451s, action: clock_step, target: {region: centre, select: all}, step: -8m52.221s, optional: true}
  - {at: 5.796s, action: partition, target: {region: west, select: all}, direction: outbound, duration: 4.581s, peers: {region: coast}, optional: true}
  - {at: 6.393s, action: add, target: {role: core}, optional: true}
  - {at: 6.551s, action: clock_step, target: {names: [relay-1]}, step: 192ms, optional: true}
  - {at: 6.566s, action: impair, target: {role: relay, select: all}, direction: both, link: {mtu: 300}, peers: {region: north, select: all}, duration: 36ms, repeat: 5, interval: 312ms, optional: true}
  - {at: 6.59s, action: partition, target: {region: centre, select: all}, direction: both, duration: 979ms, repeat: 3, interval: 1.224s, after: {request: stroke, phase: acknowledged, delay: 3ms, within: 4s}, optional: true}
  - {at: 6.64s, action: partition, target: {region: north, select: all}, direction: inbound, duration: 77ms, repeat: 5, interval: 115ms, optional: true}
  - {at: 6.667s, action: clock_step, target: {region: west, select: all}, step: 8m23.338s, optional: true}
  - {at: 6.673s, action: partition, target: {region: coast, select: all}, direction: outbound, duration: 743ms, optional: true}
  - {at: 6.929s, action: clock_step, target: {region: west, select: all}, step: -1.067s, optional: true}
  - {at: 6.939s, action: partition, target: {region: east, select: all}, direction: outbound, duration: 8.289s, peers: {region: north}, optional: true}
  - {at: 7.009s, action: add, target: {role: relay}, optional: true}
  - {at: 7.1s, action: partition, target: {region: south, select: all}, direction: both, duration: 643ms, repeat: 3, interval: 1.259s, peers: {region: coast}, optional: true}
  - {at: 7.105s, action: impair, target: {role: core, serves: teacher}, direction: both, link: {cap: 2507000, queue: 113ms, delay: 339ms}, duration: 323ms, repeat: 3, interval: 350ms, optional: true}
  - {at: 7.116s, action: partition, target: {region: south, select: all}, direction: outbound, duration: 102ms, repeat: 4, interval: 244ms, optional: true}
  - {at: 7.118s, action: impair, target: {names: [relay-1, relay-2, relay-3, relay-4, relay-5]}, direction: inbound, link: {mtu: 300, loss: 0.24}, duration: 8.364s, optional: true}
  - {at: 8.657s, action: clock_step, target: {role: relay, select: busiest, standbys: also}, step: 6.579s, optional: true}
  - {at: 9.276s, action: impair, target: {role: gateway, select: all}, direction: both, link: {loss: 0.03}, duration: 5.209s, optional: true}
  - {at: 9.299s, action: impair, target: {names: [floor-3]}, direction: both, link: {delay: 161ms, jitter: 186ms, reorder: 0.35}, duration: 8.793s, after: {request: demote, phase: sent, delay: 0s, within: 4s}, optional: true}
  - {at: 9.862s, action: impair, target: {names: [core-2]}, direction: both, link: {duplicate: 0.46, loss: 0.6}, duration: 413ms, optional: true}
  - {at: 10.065s, action: impair, target: {names: [core-2]}, direction: inbound, link: {burst_loss: 0.56, burst_duration: 167ms}, peers: {names: [floor-2]}, duration: 5.343s, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
