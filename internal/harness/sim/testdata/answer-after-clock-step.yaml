# Shrunk from the swarm's seed 60200934, which fails quiz_answer_errors.
seed: 60200934
duration: 37s
cluster: {regions: [west, east, north, south], floors: 3, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    region: south
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    quizzes: [{at: 3.984s, duration: 5s, answers: {at: 3.984s, share: 0.7}}]
    interruptions: [{at: 10.033s, action: forbidden_media, duration: 1s}, {at: 10.055s, who: {role: teacher}, action: rejoin, duration: 167ms}]
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s, bursts: [{at: 8.321s, count: 1}]}
faults:
  - {at: 1.334s, action: partition, target: {region: west, select: all}, duration: 3.577s}
  - {at: 4.994s, action: clock_step, target: {select: all}, step: 32.634s, after: {request: raise_hand, phase: acknowledged, within: 4s}}
  - {at: 5.144s, action: partition, target: {role: core}, duration: 6.113s}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
