# The teacher's process pauses briefly on an uplink of 3 Mbit/s. The top layer must not lag the lowest
# afterwards, because relays would take it for dropped.
seed: 29
duration: 40s
links: {clean: 1}
classes:
  - name: physics
    viewers: 8
    stage: {interval: 0s}
    interruptions:
      - {at: 7.3s, who: {role: teacher}, action: pause, duration: 62ms}
      - {at: 12.3s, who: {role: teacher}, action: pause, duration: 92ms}
      - {at: 17.3s, who: {role: teacher}, action: pause, duration: 122ms}
      - {at: 22.3s, who: {role: teacher}, action: pause, duration: 152ms}
      - {at: 27.3s, who: {role: teacher}, action: pause, duration: 182ms}
      - {at: 32.3s, who: {role: teacher}, action: pause, duration: 212ms}
checks:
  limits: {best_layer_served: 96}
  optional: [student_video_frozen, student_video_on_time]
  enforce: [{target: T2}, {target: T3}]
