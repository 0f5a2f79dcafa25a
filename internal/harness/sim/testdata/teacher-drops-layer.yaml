# The teacher's uplink narrows until the top layer no longer fits, and viewers must move down without a freeze.
seed: 23
duration: 20s
links: {clean: 1}
classes:
  - name: physics
    viewers: 12
    link_changes: [{at: 10s, duration: 6s, who: {role: teacher}, up: {cap: 1200000}}]
checks:
  enforce: [{target: T1}, {target: T2}]
  optional: [speaker_audio_on_time, student_video_frozen, student_video_on_time]
