# One core takes a clock step before the close of a quiz, and another after it. Timely answers must count.
seed: 96700281
duration: 29s
cluster: {regions: [west, east, north], floors: 3, cores: 3, shards: 1, relays_per_region: 2, relays: {east: 5}}
links: {clean: 1}
classes:
  - viewers: 6
    region: east
    media:
      teacher_video:
        layers: [{bitrate: 38000, frame_rate: 10}, {bitrate: 160000, frame_rate: 10}, {bitrate: 293000, frame_rate: 10}]
        keyframe_interval: 1s
        keyframe_ratio: 9
        size_variation: 0.81
        temporal_layer_count: 1
      strokes: {rate: 0}
    stage: {interval: 0s}
    joins: [{at: 0s, over: 345ms, share: 0.3}, {at: 5.45s, over: 6ms, share: 0.3}]
    stroke_bursts: [{at: 3.268s, count: 100}, {at: 4.429s, count: 100}]
    storms: [{at: 2.245s, over: 3ms, share: 1.0, hold: 0s, taps: 3, tap_interval: 1ms..400ms}]
    quizzes: [{at: 3.853s, duration: 5s, answers: {at: 3.853s, over: 3s, share: 0.7}, second_tap_share: 0.5, second_tap_after: 1ms..1s, late_share: 0.3}]
    link_changes:
      - {at: 4.427s, duration: 850ms, who: {share: 0.5, role: viewers}, competing_flows: 1, both: {cap: 1721000}}
      - {at: 2.078s, duration: 265ms, who: {share: 0.01, role: viewers}, both: {jitter: 169ms, reorder: 0.44, loss: 0.1}}
      - {at: 4.372s, duration: 238ms, who: {role: teacher}, both: {outage: true}}
      - {at: 4.423s, duration: 8.752s, who: {share: 0.01, role: volunteers}, competing_flows: 2, both: {cap: 2311000}}
    interruptions: [{at: 4.323s, who: {role: teacher}, action: restart, duration: 5.138s}]
    small_screen_share: 1
    data_saver_share: 1.0
    talk: {max_voices: 6, turn: 2.693s}
    hand_audits: [26s]
faults:
  - {at: 1.85s, action: partition, target: {role: core, whole_machine: true}, direction: outbound, duration: 8.934s, peers: {names: [relay-3, relay-5, relay-8, relay-9]}, optional: true}
  - {at: 3.157s, action: partition, target: {region: east, select: all}, direction: outbound, duration: 256ms, peers: {region: west}, optional: true}
  - {at: 3.312s, action: partition, target: {region: west, select: all}, direction: inbound, duration: 8.97s, optional: true}
  - {at: 3.4s, action: partition, target: {region: west, select: all}, direction: outbound, duration: 21ms, repeat: 3, interval: 333ms, optional: true}
  - {at: 3.903s, action: partition, target: {role: relay, select: busiest, standbys: also}, direction: both, duration: 4.829s, peers: {names: [gateway-2, floor-1, floor-2, floor-3, core-3, relay-3, relay-4, relay-6, relay-8, relay-9]}, optional: true}
  - {at: 3.904s, action: partition, target: {region: west, select: all}, direction: inbound, duration: 6.978s, optional: true}
  - {at: 3.948s, action: clock_step, target: {names: [relay-8]}, step: 2m5.936s, optional: true}
  - {at: 3.949s, action: clock_step, target: {names: [relay-3, relay-4, relay-5, relay-6, relay-7, relay-9]}, step: 2m7.474s, after: {request: accept, phase: acknowledged, delay: 3ms, within: 4s}, optional: true}
  - {at: 4.307s, action: restart, target: {serves: speakers}, duration: 500ms, optional: true}
  - {at: 4.373s, action: partition, target: {role: relay, select: all}, direction: outbound, duration: 6.271s, peers: {names: [floor-2]}, after: {request: raise_hand, phase: acknowledged, delay: 5ms, within: 4s}, optional: true}
  - {at: 4.379s, action: clock_step, target: {names: [core-1]}, step: -34.817s, optional: true}
  - {at: 4.39s, action: kill, target: {names: [core-2, relay-2, relay-7, relay-9]}, optional: true}
  - {at: 4.396s, action: partition, target: {region: east, select: all}, direction: outbound, duration: 5.82s, peers: {region: west}, optional: true}
  - {at: 4.412s, action: clock_step, target: {names: [gateway-3, core-1, core-2, core-3, relay-1, relay-5, relay-7, relay-9]}, step: 7.837s, optional: true}
  - {at: 4.416s, action: partition, target: {names: [core-2]}, direction: outbound, duration: 7.888s, peers: {names: [relay-2]}, optional: true}
  - {at: 4.423s, action: restart, target: {region: north, select: all}, duration: 823ms, optional: true}
  - {at: 4.429s, action: partition, target: {role: core, select: all}, direction: inbound, duration: 5.84s, peers: {names: [relay-3, relay-4, relay-5, relay-7, relay-8, relay-9]}, optional: true}
  - {at: 4.429s, action: partition, target: {names: [core-1, core-2]}, direction: inbound, duration: 7.169s, cut: nodes, optional: true}
  - {at: 4.892s, action: clock_step, target: {role: relay, select: all}, step: 6m12.29s, after: {request: stroke, phase: acknowledged, delay: 34ms, within: 4s}, optional: true}
  - {at: 5.356s, action: partition, target: {names: [floor-1, relay-4]}, direction: outbound, duration: 6.098s, cut: clients, optional: true}
  - {at: 5.509s, action: partition, target: {names: [relay-1]}, direction: outbound, duration: 56ms, repeat: 3, interval: 88ms, peers: {names: [relay-9]}, optional: true}
  - {at: 5.709s, action: partition, target: {names: [core-1]}, direction: outbound, duration: 302ms, repeat: 5, interval: 356ms, peers: {region: north, select: all}, optional: true}
  - {at: 5.837s, action: partition, target: {names: [core-2]}, direction: both, duration: 6.754s, peers: {names: [core-3]}, optional: true}
  - {at: 6.08s, action: kill, target: {names: [relay-9]}, optional: true}
  - {at: 6.565s, action: partition, target: {region: north, select: all}, direction: both, duration: 5.573s, optional: true}
  - {at: 7.09s, action: clock_step, target: {names: [relay-1]}, step: 8.959s, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
