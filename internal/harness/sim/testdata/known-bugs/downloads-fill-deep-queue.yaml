# Two downloads keep a queue of 1.6 s full for 6 s, so no frame can arrive within a second.
seed: 102239
duration: 34s
cluster: {regions: [west, east], floors: 1, cores: 3, shards: 1, relays_per_region: 2, relays: {west: 6}, machines_per_region: 3, gateways_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 5
    region: east
    media: {teacher_video: {layers: []}, strokes: {rate: 10, min_point_count: 100, max_point_count: 100}, audio: {bitrate: 64000, size_variation: 0.03}}
    stage: {interval: 2.882s, start: 4.777s, stay: 297ms..594ms, leave_share: 0.3}
    link_changes:
      - {at: 3.408s, duration: 7.021s, who: {share: 0.3, role: volunteers}, competing_flows: 2, both: {cap: 3180000}}
      - {at: 7.582s, duration: 597ms, who: {role: teacher}, up: {burst_loss: 0.1, burst_duration: 501ms}}
      - {at: 4.248s, duration: 514ms, who: {share: 0.5, role: viewers}, competing_uploads: 1, both: {cap: 619000}}
      - {at: 4.375s, duration: 7.74s, who: {share: 1.0}, down: {duplicate: 0.33, cap: 286000, queue: 1.625s}}
    interruptions:
      - {at: 4.427s, over: 1.245s, who: {share: 0.3}, action: leave}
      - {at: 4.488s, over: 13ms, who: {share: 0.5}, action: forbidden_requests}
      - {at: 5.233s, over: 8ms, who: {share: 0.5}, action: restart, duration: 7.777s}
      - {at: 6.542s, over: 163ms, who: {share: 1.0}, action: forbidden_media, duration: 109ms}
    talk: {max_voices: 2, turn: 954ms}
    hand_audits: [31s]
faults:
  - {at: 3.555s, action: impair, target: {role: floor, select: leader}, direction: both, link: {cap: 268000, queue: 1.112s, mtu: 1000}, duration: 7.381s, optional: true}
  - {at: 5.279s, action: clock_step, target: {region: east, select: all}, step: 69ms, optional: true}
  - {at: 9.551s, action: clock_step, target: {names: [core-1, core-3, relay-1, relay-3, relay-5, relay-8]}, step: 10.195s, after: {request: demote, phase: acknowledged, delay: 1ms, within: 4s}, optional: true}
  - {at: 10.842s, action: impair, target: {role: core, whole_machine: true}, direction: inbound, link: {jitter: 7ms, reorder: 0.45}, duration: 4.733s, after: {request: accept, phase: sent, delay: 3ms, within: 4s}, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
