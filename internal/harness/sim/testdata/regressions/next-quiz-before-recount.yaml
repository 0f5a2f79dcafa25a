# The reveal does not wait for an answer at a cut-off relay, and the next quiz opens before the recount.
seed: 64000665
duration: 38s
cluster: {regions: [west, east, north], floors: 1, cores: 1, shards: 1, relays_per_region: 3}
links: {clean: 1}
classes:
  - viewers: 2
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s, bursts: [{at: 4.244s, count: 3}]}
    storms: [{at: 4.641s, share: 0.3}, {at: 6.997s, share: 0.3}]
    quizzes: [{at: 4.241s, duration: 5s, answers: {at: 4.241s, share: 0.7}}]
    interruptions:
      - {at: 8.902s, action: address_change, duration: 53ms}
      - {at: 3.652s, who: {role: teacher}, action: second_device, region: north}
      - {at: 2.501s, action: second_device}
faults:
  - {at: 6.218s, action: partition, target: {region: east, select: all}, duration: 10s}
  - {at: 6.218s, action: partition, target: {names: [relay-1, relay-4, relay-7, relay-3, relay-6, relay-9]}, duration: 10s}
checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
