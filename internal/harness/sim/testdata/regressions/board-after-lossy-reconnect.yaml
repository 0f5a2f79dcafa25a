# Among many faults, a student reconnects at 507 kbit/s with 39% loss during fast writing, and must get the whole board.
seed: 64101372
duration: 43s
cluster: {regions: [west, east, north], floors: 5, cores: 3, shards: 2, relays_per_region: 2, relays: {west: 6}, machines_per_region: 3}
link_classes:
  custom:
    base: bad
    up: {delay: 68ms, loss: 0, burst_loss: 0.39, burst_duration: 145ms, queue: 84ms, reorder: 0.03, duplicate: 0.05}
    down: {delay: 43ms, loss: 0.39, burst_loss: 0, queue: 432ms, policer: true, reorder: 0.13, duplicate: 0.04}
links: {bad: 3, custom: 1}
classes:
  - viewers: 7
    region: east
    media:
      teacher_video:
        layers: [{bitrate: 32000, frame_rate: 15}, {bitrate: 166000, frame_rate: 15}]
        keyframe_interval: 2s
        keyframe_ratio: 4
        size_variation: 0.77
        temporal_layer_count: 1
      strokes: {rate: 60, min_point_count: 1, max_point_count: 8}
      audio: {bitrate: 64000, size_variation: 0.87}
    stage: {interval: 1.117s, start: 7.546s, stay: 2.015s..4.03s, leave_share: 0.0}
    joins: [{at: 0s, over: 59ms, share: 1.0}]
    stroke_bursts: [{at: 4.849s, count: 100}]
    storms: [{at: 0s, over: 3ms, share: 1.0, hold: 859ms, taps: 2, tap_interval: 1ms..400ms}]
    link_changes:
      - {at: 3.828s, duration: 3.225s, who: {share: 0.01}, both: {duplicate: 1.0, burst_loss: 0.39, burst_duration: 988ms}}
      - {at: 4.833s, duration: 6.708s, who: {role: teacher}, up: {delay: 379ms, duplicate: 0.92}}
      - {at: 5.835s, duration: 373ms, who: {share: 0.5}, both: {outage: true}}
    interruptions:
      - {at: 2.668s, over: 51ms, who: {share: 0.01}, action: address_change, duration: 8.766s}
      - {at: 4.66s, over: 744ms, who: {share: 0.3}, action: second_device}
      - {at: 8.871s, who: {role: teacher}, action: address_change, duration: 5.713s}
      - {at: 1.686s, who: {role: teacher}, action: pause, duration: 7.867s}
    hand_audits: [40s]
faults:
  - {at: 1.845s, action: partition, target: {role: floor, select: leader}, direction: inbound, duration: 230ms, peers: {role: gateway, select: all}, optional: true}
  - {at: 2.465s, action: partition, target: {role: core, select: all}, direction: both, duration: 8.109s, peers: {names: [core-1]}, optional: true}
  - {at: 3.033s, action: partition, target: {tier: hub, region: west, select: all}, direction: inbound, duration: 232ms, peers: {names: [relay-1, relay-2, relay-3, relay-7, relay-8, relay-9]}, optional: true}
  - {at: 3.135s, action: add, target: {role: relay}, optional: true}
  - {at: 3.99s, action: partition, target: {region: north, select: all}, direction: both, duration: 75ms, optional: true}
  - {at: 4.004s, action: partition, target: {region: north, select: all}, direction: both, duration: 193ms, optional: true}
  - {at: 4.237s, action: partition, target: {region: north, select: all}, direction: inbound, duration: 4.58s, optional: true}
  - {at: 4.629s, action: partition, target: {role: core, select: all}, direction: both, duration: 6.042s, peers: {names: [relay-6]}, after: {request: accept, phase: acknowledged, delay: 23ms, within: 4s}, optional: true}
  - {at: 4.738s, action: partition, target: {region: east, select: all}, direction: outbound, duration: 7.264s, optional: true}
  - {at: 4.774s, action: add, target: {role: core}, optional: true}
  - {at: 4.821s, action: partition, target: {region: north, select: all}, direction: inbound, duration: 392ms, optional: true}
  - {at: 4.827s, action: partition, target: {region: east, select: all}, direction: both, duration: 6.404s, optional: true}
  - {at: 4.835s, action: partition, target: {role: floor, select: leader}, direction: outbound, duration: 217ms, repeat: 4, interval: 389ms, peers: {names: [relay-2, relay-3, relay-4, relay-6]}, optional: true}
  - {at: 4.849s, action: partition, target: {names: [gateway-1, floor-1, floor-4, core-1, relay-1, relay-4, relay-7, relay-8, relay-9, relay-10]}, direction: inbound, duration: 74ms, peers: {names: [relay-10]}, optional: true}
  - {at: 4.849s, action: partition, target: {role: floor, select: leader}, direction: both, duration: 381ms, repeat: 5, interval: 815ms, peers: {names: [gateway-3, floor-3, floor-5, relay-1, relay-3, relay-4, relay-6, relay-10]}, after: {request: invite, phase: sent, delay: 4ms, within: 4s}, optional: true}
  - {at: 4.849s, action: partition, target: {region: north, select: all}, direction: both, duration: 165ms, peers: {region: east}, optional: true}
  - {at: 4.849s, action: partition, target: {role: relay, select: busiest, standbys: also}, direction: outbound, duration: 2.813s, peers: {names: [gateway-1]}, after: {request: accept, phase: sent, delay: 173ms, within: 4s}, optional: true}
  - {at: 5.291s, action: partition, target: {region: east, select: all}, direction: both, duration: 4.498s, peers: {region: west}, optional: true}
  - {at: 5.305s, action: partition, target: {region: north, select: all}, direction: outbound, duration: 8.752s, optional: true}
  - {at: 8.857s, action: partition, target: {region: north, select: all}, direction: outbound, duration: 2.133s, optional: true}
  - {at: 9.353s, action: partition, target: {region: north, select: all}, direction: outbound, duration: 103ms, peers: {region: west}, optional: true}
  - {at: 10.369s, action: partition, target: {role: relay, select: all}, direction: inbound, duration: 158ms, peers: {names: [relay-2]}, optional: true}
  - {at: 10.509s, action: partition, target: {role: relay, select: all}, direction: inbound, duration: 2.819s, peers: {names: [relay-1]}, optional: true}
  - {at: 10.573s, action: partition, target: {region: west, select: all}, direction: inbound, duration: 7.949s, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
