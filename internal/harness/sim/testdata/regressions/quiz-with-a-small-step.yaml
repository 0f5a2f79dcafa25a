# A region's clocks stepped by 418 ms, which did not extend the quiz, so a timely answer was refused.
seed: 44101490
duration: 31s
cluster: {regions: [west, east, north], floors: 5, cores: 3, shards: 2, relays_per_region: 4, machines_per_region: 2, gateways_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 7
    region: west
    media: {teacher_video: {layers: [{bitrate: 57000, frame_rate: 5}, {bitrate: 178000, frame_rate: 5}]}, strokes: {rate: 10}}
    stage: {interval: 987ms, start: 5.425s, stay: 403ms..806ms, leave_share: 1.0, toggle_share: 0.5, toggle_stay: 1ms..500ms}
    stroke_bursts: [{at: 1.05s, count: 5}, {at: 6.309s, count: 100}]
    quizzes: [{at: 1.674s, duration: 5s, answers: {at: 1.674s, over: 3s, share: 0.7}, second_tap_share: 0.0, second_tap_after: 1ms..1s, late_share: 0.3}]
    link_changes: [{at: 9.17s, duration: 7.362s, who: {share: 0.5}, competing_flows: 1, both: {cap: 3320000}}]
    interruptions: [{at: 7.474s, over: 5ms, who: {share: 1.0}, action: rejoin, duration: 333ms}]
    hand_audits: [28s]
faults:
  - {at: 3.849s, action: clock_step, target: {region: north, select: all}, step: 418ms, optional: true}
  - {at: 4.866s, action: partition, target: {region: east, select: all}, cut: all, client_regions: [west, north], duration: 2.443s}
  - {at: 4.866s, action: partition, target: {names: [gateway-1, gateway-4, floor-1, floor-4, core-1, relay-1, relay-4, relay-7, relay-10, gateway-3, gateway-6, floor-3, core-3, relay-3, relay-6, relay-9, relay-12]}, cut: clients, client_regions: [east], duration: 2.443s}
  - {at: 7.389s, action: partition, target: {names: [core-1]}, direction: outbound, duration: 890ms, peers: {region: west, select: all}, optional: true}
  - {at: 7.428s, action: full_disk, target: {names: [floor-2, floor-5], role: floor}, duration: 7.544s, optional: true}
  - {at: 7.468s, action: restart, target: {names: [relay-5, relay-6, relay-10, relay-11, relay-12]}, stagger: 121ms, duration: 196ms, repeat: 5, interval: 252ms, optional: true}
link_variation: {interval: 1s..8s, end: 9.807s}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
