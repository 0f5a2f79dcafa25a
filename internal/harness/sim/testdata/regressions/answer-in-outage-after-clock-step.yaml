# An uplink outage holds an answer until after the reveal. The checker dates it on the clock from before the step, and fails the correct refusal.
seed: 64001561
duration: 30s
cluster: {floors: 2, cores: 2, shards: 1, relays_per_region: 1, gateways_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 5
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    quizzes: [{at: 2.626s, duration: 5s, answers: {at: 2.626s, over: 3s, share: 0.7}}]
    link_changes: [{at: 4.349s, duration: 8.577s, up: {outage: true}}]
faults:
  - {at: 3.933s, action: clock_step, target: {region: east}, step: 5m56.714s}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
