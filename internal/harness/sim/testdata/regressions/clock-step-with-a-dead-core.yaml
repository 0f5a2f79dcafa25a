# The clocks of all nodes step together while a core is down. Timely answers must count.
seed: 64002153
duration: 27s
cluster: {floors: 1, cores: 2, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    quizzes: [{at: 7.89s, duration: 5s, answers: {at: 7.89s, share: 0.7}}]
faults:
  - {at: 2s, action: kill, target: {role: core}}
  - {at: 8.189s, action: clock_step, target: {select: all}, step: 16m49.031s}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
