# After the reveal, a late second tap reaches floor control before the timely first one.
seed: 30010714
duration: 31s
cluster: {floors: 1, cores: 2, shards: 1, relays_per_region: 2, relays: {east: 3}}
links: {clean: 1}
classes:
  - viewers: 2
    region: east
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
  - viewers: 13
    region: west
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    joins: [{at: 0s, share: 0.3}]
    quizzes: [{at: 6.141s, duration: 5s, answers: {at: 6.141s, over: 3s, share: 0.7}, second_tap_share: 0.5, second_tap_after: 1ms..1s}]
    link_changes: [{at: 2.082s, duration: 2s, both: {outage: true}}]
faults:
  - {at: 6.697s, action: clock_step, target: {}, step: 3.187s}
  - {at: 6.711s, action: partition, target: {role: floor}, duration: 4.715s, peers: {names: [relay-2, relay-3]}}
checks:
  enforce: [{target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}]
