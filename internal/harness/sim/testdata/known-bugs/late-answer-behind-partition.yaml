# A student answers while the region of the only floor node is cut off. The answer is stored as late, which the checker fails.
seed: 720139
duration: 28s
cluster: {regions: [west, east, north], floors: 1, cores: 2, shards: 1, relays_per_region: 4}
links: {clean: 1}
classes:
  - viewers: 3
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    quizzes: [{at: 3.21s, duration: 5s, answers: {at: 3.21s, over: 3s, share: 0.7}}]
faults:
  - {at: 4.364s, action: partition, target: {region: west, select: all}, duration: 8.656s}
  - {at: 4.564s, action: restart, target: {tier: hub, select: all}, duration: 7.992s}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
