# The cores and relays step past the close of a quiz, and the floor node's wall clock steps back further.
seed: 1
duration: 34s
cluster: {floors: 1, cores: 2, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 6
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    quizzes: [{at: 7s, duration: 5s, answers: {at: 7s, over: 4s, share: 1}}]
checks: {enforce: [{target: safety}, {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}]}
faults:
  - {at: 8s, action: clock_step, step: 10m, target: {role: core, select: all}}
  - {at: 8s, action: clock_step, step: 10m, target: {role: relay, select: all}}
  - {at: 7.9s, action: clock_step, step: -20m, target: {role: floor}}
