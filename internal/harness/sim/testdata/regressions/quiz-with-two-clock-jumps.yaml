# A core's clock jumps twice before it reports the first jump. The quiz must get both times back.
seed: 9021
duration: 29s
cluster: {floors: 2, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 5
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    quizzes: [{at: 4.409s, duration: 5s, answers: {at: 4.409s, share: 0.7}}]
faults:
  - {at: 5.529s, action: clock_step, target: {select: all}, step: 8m28.964s}
  - {at: 5.552s, action: clock_step, target: {role: core}, step: 1.664s}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
