# A relay's links to its parents pass heartbeats but lose audio, and its viewers must move.
seed: 30042670
duration: 59s
cluster: {regions: [west], floors: 3, cores: 6, shards: 1, relays_per_region: 5}
links: {clean: 1}
classes:
  - viewers: 5
    region: west
    media:
      teacher_video: {layers: [{bitrate: 32000, frame_rate: 15}, {bitrate: 178000, frame_rate: 15}, {bitrate: 370000, frame_rate: 15}]}
      strokes: {rate: 60, min_point_count: 1, max_point_count: 8}
    stage: {interval: 0s, stay: 487ms..974ms, leave_share: 0.3}
    joins: [{at: 3.901s, over: 907ms, share: 0.3}, {at: 13.264s, over: 324ms, share: 1.0}, {at: 0s, over: 31ms, share: 1.0}]
    stroke_bursts: [{at: 1.938s, count: 5}, {at: 5.826s, count: 20}]
    quizzes: [{at: 13.968s, duration: 5s, answers: {at: 13.968s, over: 3s, share: 0.7}, second_tap_share: 0.0, second_tap_after: 1ms..1s, late_share: 0.3}]
    link_changes: [{at: 5.812s, duration: 937ms, who: {share: 0.01}, competing_uploads: 1, both: {cap: 1005000}}]
    interruptions: [{at: 3.564s, who: {role: teacher}, action: restart, duration: 3.208s}, {at: 1.193s, who: {role: teacher}, action: second_device, region: west}]
    talk: {max_voices: 6, turn: 2.151s}
    hand_audits: [56s]
faults:
  - {at: 1.122s, action: pause, target: {role: core, whole_machine: true}, duration: 29.8s, optional: true}
  - {at: 1.253s, action: impair, target: {names: [gateway-1]}, direction: both, link: {duplicate: 0.61}, peers: {names: [core-5]}, duration: 780ms, optional: true}
  - {at: 3.279s, action: partition, target: {region: west, select: all}, direction: outbound, duration: 708ms, optional: true}
  - {at: 3.846s, action: pause, target: {serves: speakers}, stagger: 318ms, duration: 32.661s, optional: true}
  - {at: 4.444s, action: partition, target: {role: relay, select: all}, direction: outbound, duration: 1.067s, optional: true}
  - {at: 4.582s, action: partition, target: {region: west, select: all}, direction: both, duration: 21.498s, optional: true}
  - {at: 4.894s, action: impair, target: {names: [core-2]}, direction: inbound, link: {delay: 697ms, cap: 1829000, queue: 552ms}, peers: {names: [floor-3, core-1, core-2, relay-3]}, duration: 23.624s, optional: true}
  - {at: 5.294s, action: partition, target: {names: [gateway-1]}, direction: inbound, duration: 173ms, optional: true}
  - {at: 5.67s, action: kill, target: {names: [core-6]}, optional: true}
  - {at: 5.806s, action: impair, target: {role: relay, select: busiest}, direction: both, link: {burst_loss: 0.35, burst_duration: 548ms, mtu: 300}, duration: 38.852s, optional: true}
  - {at: 5.814s, action: partition, target: {names: [floor-3, core-2, core-5, relay-3, relay-4, relay-5]}, direction: inbound, duration: 139ms, optional: true}
  - {at: 5.822s, action: partition, target: {names: [core-1]}, direction: both, duration: 105ms, peers: {names: [gateway-1, floor-1, floor-2, core-1, core-4, relay-1, relay-3, relay-4, relay-5]}, optional: true}
  - {at: 5.823s, action: partition, target: {names: [floor-1]}, direction: outbound, duration: 22.595s, after: {request: demote, phase: sent, delay: 0s, within: 4s}, optional: true}
  - {at: 5.824s, action: pause, target: {tier: hub, region: west, select: all}, duration: 104ms, repeat: 4, interval: 988ms, optional: true}
  - {at: 5.824s, action: pause, target: {serves: speakers}, duration: 37.96s, optional: true}
  - {at: 5.826s, action: drain, target: {role: core, serves: teacher}, duration: 2.74s, optional: true}
  - {at: 6.079s, action: partition, target: {role: core, select: all}, direction: both, duration: 25.414s, after: {request: stroke, phase: sent, delay: 6ms, within: 4s}, optional: true}
  - {at: 6.443s, action: partition, target: {names: [core-6]}, direction: outbound, duration: 1.912s, optional: true}
  - {at: 7.753s, action: restart, target: {names: [floor-3], role: floor}, disk: power_loss, duration: 247ms, optional: true}
  - {at: 7.922s, action: partition, target: {names: [core-6]}, direction: inbound, duration: 23.914s, after: {request: invite, phase: sent, delay: 10ms, within: 4s}, optional: true}
  - {at: 9.513s, action: partition, target: {role: core, serves: teacher}, direction: outbound, duration: 26.277s, peers: {names: [relay-1, relay-2, relay-3, relay-4]}, optional: true}
  - {at: 10.15s, action: restart, target: {role: core, serves: teacher}, duration: 645ms, repeat: 5, interval: 742ms, optional: true}
  - {at: 12.518s, action: restart, target: {role: core, serves: teacher}, duration: 98ms, optional: true}
  - {at: 13.767s, action: restart, target: {role: floor, select: leader}, disk: power_loss, duration: 526ms, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
