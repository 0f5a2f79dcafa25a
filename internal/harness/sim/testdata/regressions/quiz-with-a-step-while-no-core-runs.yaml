# A relay's clock stepped while the only core was down. The core took that clock, so a timely answer seemed late.
seed: 47300299
duration: 27s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 2
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    quizzes: [{at: 5.134s, duration: 5s, answers: {at: 5.134s, over: 3s, share: 0.7}}]
faults:
  - {at: 6.713s, action: restart, target: {}, duration: 5.864s}
  - {at: 7.066s, action: clock_step, target: {}, step: 8.909s}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
