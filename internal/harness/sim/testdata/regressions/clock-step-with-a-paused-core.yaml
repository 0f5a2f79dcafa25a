# All clocks step past the close of a quiz while one core is paused. Timely answers must count.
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
  - {at: 8s, action: clock_step, step: 10m, target: {select: all}}
  - {at: 8.01s, action: pause, target: {role: core}, duration: 3s}
