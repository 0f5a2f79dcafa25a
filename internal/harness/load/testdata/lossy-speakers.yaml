# Bad links cannot meet this limit of student video.
seed: 1
duration: 20s
links: {clean: 1, bad: 1}
classes: [{viewers: 20, joins: [{at: 500ms, share: 1}], stage: {start: 2s, interval: 1s, stay: 4s..5s}}]
checks:
  enforce: [{target: T2, metrics: [student_video_on_time]}]
  limits: {student_video_on_time: 0, student_video_on_time/bad: 99.999}
