# A partition holds answers until the next quiz has opened, so the revealed counts lack them.
seed: 58301731
duration: 59s
cluster: {regions: [west, east, north, south, centre, coast], floors: 3, cores: 4, shards: 2, relays_per_region: 1, machines_per_region: 3}
link_classes:
  custom:
    base: bad
    up: {delay: 41ms, loss: 0, burst_loss: 0.0, burst_duration: 102ms, queue: 763ms, policer: true}
    down: {delay: 23ms, loss: 0, burst_loss: 0.0, burst_duration: 60ms, cap: 1640000, queue: 323ms, reorder: 0.01}
links: {bad: 3, custom: 3}
classes:
  - viewers: 2
    region: west
    media: {teacher_video: {layers: []}, strokes: {rate: 1}}
    stage: {interval: 0s, stay: 1.269s..2.538s, leave_share: 1.0}
    joins: [{at: 4.437s, over: 3ms, share: 1.0}, {at: 0s, over: 174ms, share: 1.0}]
    storms: [{at: 0s, over: 3ms, share: 0.3, hold: 117ms, withdraw_share: 0.5, withdraw_after: 1ms..1s}, {at: 2.577s, over: 1ms, share: 0.3, hold: 0s}]
    quizzes: [{at: 12.501s, duration: 5s, answers: {at: 12.501s, over: 3s, share: 0.7}, second_tap_share: 0.5, second_tap_after: 1ms..1s, late_share: 0.3}]
    viewer_regions: [west, north, centre]
    talk: {max_voices: 6, turn: 1.453s}
    hand_audits: [56s]
faults:
  - {at: 2.402s, action: partition, target: {names: [gateway-5, relay-5]}, direction: outbound, duration: 60ms, cut: clients, client_regions: [west, south], optional: true}
  - {at: 3.022s, action: partition, target: {names: [floor-3]}, direction: inbound, duration: 591ms, cut: clients, after: {request: stroke, phase: acknowledged, delay: 0s, within: 4s}, optional: true}
  - {at: 4.436s, action: partition, target: {role: gateway, select: all}, direction: inbound, duration: 95ms, cut: nodes, optional: true}
  - {at: 4.669s, action: pause, target: {serves: speakers}, duration: 1.589s, optional: true}
  - {at: 12.861s, action: partition, target: {names: [gateway-1, gateway-2, gateway-3, gateway-4, floor-2, floor-3, core-1, core-2, relay-1, relay-2, relay-3, relay-4, relay-5, relay-6]}, direction: both, duration: 32.039s, cut: all, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
