# After a gateway's restart, the teacher's earlier device gets through 300 ms after the later one, and replaces it.
seed: 62100597
duration: 31s
cluster: {regions: [west], floors: 5, cores: 3, shards: 1, relays_per_region: 3, workers_per_relay: 3}
links: {clean: 1}
classes:
  - viewers: 8
    region: west
    media:
      teacher_video:
        layers: [{bitrate: 33000, frame_rate: 15}, {bitrate: 191000, frame_rate: 15}]
        keyframe_interval: 1s
        keyframe_ratio: 2
        size_variation: 0.66
        temporal_layer_count: 1
      strokes: {rate: 1}
      audio: {bitrate: 24000, size_variation: 0.04}
    stage:
      interval: 0s
      stay: 973ms..1.946s
      leave_share: 0.0
      toggle_share: 1.0
      toggle_stay: 1ms..500ms
      bursts: [{at: 1.274s, count: 6}, {at: 5.297s, count: 2}]
    joins: [{at: 0s, over: 1.067s, share: 0.3}, {at: 1.986s, over: 2.567s, share: 0.3}, {at: 0s, over: 6ms, share: 0.3}]
    stroke_bursts: [{at: 5.297s, count: 5}]
    storms: [{at: 1.97s, over: 266ms, share: 1.0, hold: 0s, taps: 5, tap_interval: 1ms..400ms, withdraw_share: 0.5, withdraw_after: 1ms..1s}]
    link_changes: [{at: 5.274s, duration: 51ms, who: {share: 0.5}, both: {outage: true}}]
    interruptions:
      - {at: 3.198s, over: 159ms, who: {share: 1.0, role: viewers}, action: leave}
      - {at: 3.92s, over: 2ms, who: {share: 0.5, role: volunteers}, action: forbidden_media, duration: 242ms}
      - {at: 3.81s, over: 11ms, who: {share: 1.0, role: viewers}, action: restart, duration: 5.539s}
      - {at: 2.293s, who: {role: teacher}, action: second_device, region: west}
      - {at: 3.063s, who: {role: teacher}, action: rejoin, duration: 62ms}
      - {at: 4.328s, who: {role: teacher}, action: second_device, region: west}
    small_screen_share: 1
    data_saver_share: 1.0
    talk: {max_voices: 3, turn: 232ms}
    hand_audits: [28s]
faults:
  - {at: 1.374s, action: partition, target: {tier: hub, region: west, select: all}, direction: inbound, duration: 211ms, repeat: 2, interval: 534ms, cut: nodes, optional: true}
  - {at: 2.441s, action: pause, target: {role: core, whole_machine: true}, duration: 216ms, optional: true}
  - {at: 2.775s, action: impair, target: {role: core, whole_machine: true}, direction: outbound, link: {duplicate: 0.35, mtu: 300}, peers: {names: [core-1, core-3]}, duration: 294ms, repeat: 4, interval: 329ms, after: {request: invite, phase: acknowledged, delay: 11ms, within: 4s}, optional: true}
  - {at: 2.788s, action: clock_step, target: {role: floor, select: leader}, step: -552ms, optional: true}
  - {at: 2.836s, action: drain, target: {region: west, select: all}, duration: 1.185s, optional: true}
  - {at: 2.907s, action: impair, target: {names: [core-1, core-2]}, direction: both, link: {loss: 0.9}, duration: 5.142s, optional: true}
  - {at: 3.103s, action: drain, target: {region: west, select: all}, duration: 204ms, optional: true}
  - {at: 3.287s, action: impair, target: {role: core, select: all}, direction: both, link: {delay: 113ms}, duration: 666ms, optional: true}
  - {at: 3.312s, action: partition, target: {role: gateway, select: all}, direction: outbound, duration: 1.608s, optional: true}
  - {at: 3.33s, action: restart, target: {names: [gateway-1]}, stagger: 16ms, duration: 8.875s, after: {request: demote, phase: sent, delay: 1ms, within: 4s}, optional: true}
  - {at: 3.502s, action: partition, target: {names: [floor-1, floor-4, core-2]}, direction: inbound, duration: 389ms, repeat: 3, interval: 416ms, optional: true}
  - {at: 3.786s, action: restart, target: {names: [floor-3], role: floor}, disk: corrupt, duration: 191ms, after: {request: demote, phase: sent, delay: 15ms, within: 4s}, optional: true}
  - {at: 3.812s, action: pause, target: {role: floor, select: leader}, duration: 939ms, repeat: 2, interval: 1.289s, after: {request: accept, phase: sent, delay: 1ms, within: 4s}, optional: true}
  - {at: 3.872s, action: kill, target: {names: [relay-2]}, optional: true}
  - {at: 3.919s, action: partition, target: {region: west, select: all}, direction: both, duration: 7.832s, optional: true}
  - {at: 4.175s, action: clock_step, target: {role: relay, select: all}, step: -31ms, after: {request: stroke, phase: acknowledged, delay: 26ms, within: 4s}, optional: true}
  - {at: 4.182s, action: partition, target: {names: [floor-1, floor-3, floor-4]}, direction: both, duration: 6.583s, optional: true}
  - {at: 4.188s, action: partition, target: {names: [floor-1]}, direction: both, duration: 28ms, repeat: 3, interval: 529ms, cut: clients, after: {request: invite, phase: acknowledged, delay: 43ms, within: 4s}, optional: true}
  - {at: 4.284s, action: partition, target: {names: [core-3]}, direction: outbound, duration: 552ms, optional: true}
  - {at: 4.317s, action: clock_step, target: {names: [relay-3]}, step: 709ms, optional: true}
  - {at: 4.328s, action: clock_step, target: {names: [relay-2]}, step: -198ms, optional: true}
  - {at: 4.545s, action: partition, target: {names: [core-1]}, direction: both, duration: 219ms, after: {request: stroke, phase: sent, delay: 53ms, within: 4s}, optional: true}
  - {at: 4.912s, action: kill, target: {names: [relay-2]}, optional: true}
  - {at: 4.971s, action: slow_disk, target: {role: floor, select: leader}, latency: 171ms, duration: 7.688s, after: {request: demote, phase: acknowledged, delay: 94ms, within: 4s}, optional: true}
  - {at: 5.278s, action: restart, target: {tier: hub, region: west, select: all}, stagger: 11ms, duration: 6.805s, after: {request: demote, phase: sent, delay: 72ms, within: 4s}, optional: true}
  - {at: 5.331s, action: partition, target: {names: [core-3]}, direction: both, duration: 135ms, optional: true}
  - {at: 5.336s, action: pause, target: {role: relay, select: busiest}, duration: 4.835s, optional: true}
  - {at: 5.553s, action: partition, target: {names: [floor-1]}, direction: outbound, duration: 257ms, repeat: 5, interval: 302ms, cut: all, client_regions: [west], optional: true}
  - {at: 5.609s, action: clock_step, target: {tier: hub, region: west, select: all}, step: -18.129s, optional: true}
  - {at: 5.937s, action: impair, target: {role: core, whole_machine: true}, direction: inbound, link: {cap: 346000, queue: 101ms, loss: 0.37}, duration: 6.148s, optional: true}
  - {at: 6.125s, action: full_disk, target: {role: floor, select: leader}, duration: 119ms, after: {request: raise_hand, phase: sent, delay: 15ms, within: 4s}, optional: true}
  - {at: 6.146s, action: restart, target: {role: core, serves: teacher}, duration: 46ms, repeat: 2, interval: 99ms, optional: true}
  - {at: 7.092s, action: clock_step, target: {region: west, select: all}, step: 25m6.456s, optional: true}
  - {at: 7.508s, action: restart, target: {names: [floor-2], role: floor}, disk: power_loss, duration: 4.003s, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
