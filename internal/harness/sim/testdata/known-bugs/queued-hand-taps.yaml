# Shrunk from the swarm's seed 71200166, which fails hand_answer_errors.
seed: 71200166
duration: 36s
cluster: {floors: 1, cores: 3, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 307ms}}]
faults:
  - {at: 1.515s, action: partition, target: {role: core, select: all}, duration: 8.905s}
  - {at: 8.021s, action: kill, target: {names: [core-2]}}
  - {at: 8.606s, action: partition, target: {names: [core-1, core-3]}, duration: 8.21s}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
