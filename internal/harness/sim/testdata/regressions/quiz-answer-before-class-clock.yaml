# A timely answer reaches a restarted relay before the class clock does, and then waits there until after the reveal.
seed: 30013087
duration: 31s
cluster: {regions: [west, east, north], floors: 1, cores: 2, shards: 1, relays_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 2
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    quizzes: [{at: 2.727s, duration: 5s, answers: {at: 2.727s, share: 0.7}}]
faults:
  - {at: 1.301s, action: restart, target: {names: [floor-1]}, duration: 4.848s}
  - {at: 6.487s, action: partition, target: {region: west, select: all}, duration: 8.733s}
  - {at: 6.537s, action: restart, target: {names: [relay-5]}, duration: 118ms}
checks:
  enforce: [{target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}]
