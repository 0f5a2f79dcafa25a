# Fault: the teacher's encoder exceeds a rate limit that drops packets instead of queuing them, and viewers miss T30's 99% of the frames.
# Control: with a queue of 300 ms in place of the policer, the scenario passes.
seed: 1
duration: 50s
cluster: {regions: [west], floors: 1, cores: 3, relays_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 3
    stage: {interval: 0s}
    link_changes: [{who: {role: teacher}, both: {delay: 20ms, loss: 0.02}, up: {cap: 1000000, queue: 300ms, policer: true}}]
checks:
  enforce: [{target: T2, metrics: [teacher_video_on_time]}]
  limits: {teacher_video_on_time: 99}
