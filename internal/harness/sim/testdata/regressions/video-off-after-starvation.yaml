# A viewer who stopped its video for the teacher's audio kept it off after its link had recovered.
seed: 2091630
duration: 31s
cluster: {regions: [west, east], floors: 3, cores: 6, shards: 1, relays_per_region: 5, round_trip: 70ms..100ms}
links: {clean: 2}
classes:
  - viewers: 8
    region: east
    media:
      teacher_video:
        layers: [{bitrate: 150000, frame_rate: 30}, {bitrate: 450000, frame_rate: 30}]
        keyframe_interval: 2s
        keyframe_ratio: 3
        size_variation: 0.46
        temporal_layer_count: 2
      strokes: {rate: 10}
      student_video: {layers: []}
      audio: {bitrate: 12000, size_variation: 0.59}
    stage: {interval: 0s}
    stroke_bursts: [{at: 5.717s, count: 300}, {at: 7.311s, count: 300}]
    quizzes: [{at: 3.533s, duration: 5s, answers: {at: 3.533s, over: 3s, share: 0.7}, second_tap_share: 0.5, second_tap_after: 1ms..1s, late_share: 0.3}]
    link_changes:
      - {at: 8.092s, duration: 8.791s, who: {share: 0.5}, down: {burst_loss: 0.17, burst_duration: 420ms, cap: 46000, queue: 323ms}}
      - {at: 6.954s, duration: 8.153s, who: {share: 0.01, role: viewers}, competing_flows: 1, both: {cap: 3104000}}
      - {at: 7.812s, duration: 235ms, who: {role: teacher}, competing_uploads: 1, both: {cap: 741000}}
      - {at: 3.66s, duration: 505ms, who: {share: 0.5}, both: {mtu: 300}}
    interruptions:
      - {at: 4.353s, over: 160ms, who: {share: 0.01}, action: forbidden_media, duration: 6.52s}
      - {at: 4.276s, over: 9ms, who: {share: 0.3, role: viewers}, action: silent_leave}
    talk: {max_voices: 6, turn: 2.855s}
    hand_audits: [28s]
faults:
  - {at: 4.252s, action: partition, target: {region: east, select: all}, direction: inbound, duration: 56ms, after: {request: demote, phase: sent, delay: 104ms, within: 4s}, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
