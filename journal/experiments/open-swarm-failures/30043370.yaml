seed: 30043370
duration: 30s
cluster: {regions: [west, east, north], floors: 5, cores: 6, shards: 2, relays_per_region: 3, round_trip: 1ms..5ms, relays: {east: 2}, gateways_per_region: 2}
link_classes:
  custom:
    base: bad
    up: {delay: 79ms, loss: 0, burst_loss: 0.0, burst_duration: 143ms, cap: 461000, queue: 132ms, policer: true}
    down: {delay: 8ms, loss: 0.2, burst_loss: 0, queue: 99ms, mtu: 1280}
links: {poor: 3, custom: 1}
classes:
  - viewers: 19
    region: west
    media: {teacher_video: {layers: [{bitrate: 31000, frame_rate: 5}]}, strokes: {rate: 10}, audio: {bitrate: 64000, size_variation: 0.5}}
    stage: {interval: 0s, stay: 216ms..432ms, leave_share: 1.0, toggle_share: 1.0, toggle_stay: 1ms..500ms, bursts: [{at: 2.837s, count: 1}]}
    stroke_bursts: [{at: 7.239s, count: 100}]
    link_changes: [{at: 7.168s, duration: 6.051s, who: {role: teacher}, competing_uploads: 2, both: {cap: 752000}}]
    interruptions: [{at: 8.632s, who: {role: teacher}, action: rejoin, duration: 160ms}]
    hand_audits: [27s]
faults:
  - {at: 1.099s, action: partition, target: {region: east, select: all}, direction: outbound, duration: 954ms, optional: true}
  - {at: 1.887s, action: partition, target: {region: north, select: all}, direction: inbound, duration: 5.608s, after: {request: raise_hand, phase: sent, delay: 22ms, within: 4s}, optional: true}
  - {at: 5.362s, action: partition, target: {region: west, select: all}, direction: outbound, duration: 1.563s, after: {request: demote, phase: acknowledged, delay: 3ms, within: 4s}, optional: true}
  - {at: 5.752s, action: impair, target: {names: [relay-4, relay-5, relay-8]}, direction: outbound, link: {burst_loss: 0.56, burst_duration: 20ms}, peers: {region: north, select: all}, duration: 5.261s, optional: true}
  - {at: 5.925s, action: partition, target: {region: east, select: all}, direction: inbound, duration: 7.503s, optional: true}
  - {at: 6.149s, action: partition, target: {region: north, select: all}, direction: both, duration: 336ms, repeat: 5, interval: 447ms, optional: true}
  - {at: 6.15s, action: partition, target: {region: west, select: all}, direction: both, duration: 6.719s, optional: true}
  - {at: 6.761s, action: partition, target: {region: east, select: all}, direction: outbound, duration: 740ms, optional: true}
  - {at: 7.02s, action: partition, target: {region: east, select: all}, direction: both, duration: 383ms, repeat: 5, interval: 411ms, optional: true}
  - {at: 7.143s, action: partition, target: {region: north, select: all}, direction: both, duration: 126ms, repeat: 3, interval: 351ms, after: {request: demote, phase: acknowledged, delay: 40ms, within: 4s}, optional: true}
  - {at: 7.204s, action: impair, target: {names: [relay-1, relay-5]}, direction: inbound, link: {jitter: 83ms, reorder: 0.11}, duration: 330ms, optional: true}
  - {at: 7.483s, action: partition, target: {region: east, select: all}, direction: both, duration: 6.552s, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
