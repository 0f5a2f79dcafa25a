# A step of the nodes' clocks by one round trip left the class clocks of paused viewers behind by half of it.
seed: 60100980
duration: 35s
cluster: {regions: [west], floors: 3, cores: 3, shards: 1, relays_per_region: 1, round_trip: 1ms..100ms}
links: {fair: 3, poor: 1}
classes:
  - viewers: 10
    region: west
    media: {teacher_video: {layers: []}, strokes: {rate: 10}, audio: {bitrate: 48000, size_variation: 0.5}}
    stage: {interval: 0s, stay: 651ms..1.302s, leave_share: 0.3, bursts: [{at: 4.893s, count: 3}, {at: 1.054s, count: 6}]}
    stroke_bursts: [{at: 4.628s, count: 300}]
    link_changes:
      - {at: 3.83s, duration: 193ms, who: {share: 1.0, role: viewers}, both: {outage: true}}
      - {at: 4.873s, duration: 605ms, who: {share: 0.01}, up: {cap: 532000, queue: 1.171s, jitter: 12ms, reorder: 0.05}}
    interruptions:
      - {at: 6.547s, over: 4ms, who: {share: 1.0}, action: pause, duration: 1.28s}
      - {at: 4.853s, over: 2ms, who: {share: 0.01, role: volunteers}, action: pause, duration: 6.421s}
      - {at: 1.486s, over: 2ms, who: {share: 0.01}, action: address_change, duration: 1.805s}
    talk: {max_voices: 2, turn: 2.501s}
    hand_audits: [32s]
faults:
  - {at: 1.564s, action: impair, target: {role: relay, select: all}, direction: outbound, link: {cap: 2011000, queue: 405ms, burst_loss: 0.49, burst_duration: 125ms}, peers: {names: [relay-1]}, duration: 26ms, repeat: 5, interval: 573ms, after: {request: stroke, phase: sent, delay: 1ms, within: 4s}, optional: true}
  - {at: 2.447s, action: clock_step, target: {serves: speakers}, step: -12m0.018s, optional: true}
  - {at: 2.657s, action: partition, target: {names: [gateway-1]}, direction: both, duration: 3.023s, peers: {names: [relay-1]}, optional: true}
  - {at: 2.906s, action: add, target: {role: core}, optional: true}
  - {at: 2.971s, action: clock_step, target: {serves: speakers}, step: 20m12.064s, optional: true}
  - {at: 3.642s, action: partition, target: {names: [gateway-1, floor-3, core-2, core-3, relay-1]}, direction: outbound, duration: 682ms, repeat: 2, interval: 754ms, optional: true}
  - {at: 3.91s, action: impair, target: {role: relay, select: busiest, standbys: also}, direction: inbound, link: {burst_loss: 0.51, burst_duration: 451ms, cap: 72000, queue: 1.651s}, duration: 1.62s, optional: true}
  - {at: 4.015s, action: partition, target: {region: west, select: all}, direction: both, duration: 420ms, repeat: 5, interval: 511ms, peers: {role: relay, select: all}, optional: true}
  - {at: 4.567s, action: partition, target: {names: [gateway-1]}, direction: outbound, duration: 210ms, after: {request: stroke, phase: acknowledged, delay: 57ms, within: 4s}, optional: true}
  - {at: 4.73s, action: partition, target: {region: west, select: all}, direction: inbound, duration: 56ms, optional: true}
  - {at: 4.895s, action: impair, target: {role: core, serves: teacher}, direction: outbound, link: {cap: 31000, queue: 155ms}, duration: 106ms, optional: true}
  - {at: 4.901s, action: impair, target: {role: core, whole_machine: true}, direction: both, link: {burst_loss: 0.08, burst_duration: 84ms, cap: 59000, queue: 591ms}, peers: {role: relay, select: all}, duration: 8.162s, optional: true}
  - {at: 5.413s, action: restart, target: {role: relay, select: busiest}, duration: 7.86s, optional: true}
  - {at: 5.44s, action: add, target: {role: relay}, optional: true}
  - {at: 5.631s, action: partition, target: {names: [gateway-1]}, direction: inbound, duration: 8.222s, peers: {names: [relay-1]}, after: {request: raise_hand, phase: acknowledged, delay: 160ms, within: 4s}, optional: true}
  - {at: 5.91s, action: partition, target: {role: core, select: all}, direction: both, duration: 277ms, repeat: 3, interval: 318ms, peers: {names: [relay-1]}, optional: true}
  - {at: 6.568s, action: partition, target: {role: floor, select: all}, direction: outbound, duration: 25ms, repeat: 5, interval: 384ms, after: {request: demote, phase: sent, delay: 14ms, within: 4s}, optional: true}
  - {at: 6.86s, action: clock_step, target: {region: west, select: all}, step: 184ms, optional: true}
  - {at: 6.87s, action: partition, target: {names: [core-3]}, direction: outbound, duration: 5.663s, peers: {names: [core-3]}, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
