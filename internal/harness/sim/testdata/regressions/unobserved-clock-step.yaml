# A core's clock steps in a quiz while the other cores and the student's relay are down, and a timely answer is refused.
seed: 64000135
duration: 39s
cluster: {floors: 2, cores: 3, shards: 1, relays_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    quizzes: [{at: 3.597s, duration: 5s, answers: {at: 3.597s, over: 3s, share: 0.7}}]
    viewer_regions: [east]
faults:
  - {at: 3.927s, action: drain, target: {}, duration: 2.513s}
  - {at: 4.935s, action: pause, target: {role: core}, duration: 7.672s}
  - {at: 5.012s, action: clock_step, target: {role: core}, step: 31m58.84s}
  - {at: 5.036s, action: restart, target: {select: busiest}, duration: 1s}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
