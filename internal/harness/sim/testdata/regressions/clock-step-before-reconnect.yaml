# The class clock steps while a viewer is paused, whose next primary is then always measured behind a queue.
seed: 92400653
duration: 33s
cluster: {regions: [west, east, north], floors: 1, cores: 4, shards: 1, relays_per_region: 3}
links: {fair: 3, poor: 3}
classes:
  - viewers: 13
    region: east
    media: {teacher_video: {layers: [{bitrate: 134000, frame_rate: 5}]}, strokes: {rate: 10}}
    stage: {interval: 336ms, start: 3.473s, leave_share: 0.0}
    joins: [{at: 5.206s, over: 10ms, share: 1.0}]
    storms: [{at: 1.556s, share: 0.3}, {at: 0s, share: 0.3}]
    quizzes: [{at: 2.18s, duration: 5s, answers: {at: 2.18s, share: 0.7}}]
    interruptions: [{at: 7.942s, over: 4ms, who: {share: 0.3}, action: pause, duration: 7.462s}]
  - viewers: 1
    region: west
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
faults:
  - {at: 6.058s, action: add, target: {role: relay}}
  - {at: 7.617s, action: clock_step, target: {}, step: 195ms}
  - {at: 7.641s, action: restart, target: {names: [relay-2, relay-4, relay-6]}, duration: 489ms}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
