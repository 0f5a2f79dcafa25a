# The east loses every link to the west, where the teacher is. Its video must come by way of the north's
# hubs, because the north has no core.
seed: 1
duration: 20s
cluster: {regions: [west, east, north], cores: 2, relays_per_region: 3}
links: {clean: 1}
classes:
  - name: physics
    region: west
    viewers: 9
    joins: [{at: 500ms, over: 1s, share: 1}]
    stage: {interval: 0s}
faults:
  - {at: 5s, action: partition, duration: 8s, target: {region: west, select: all}, peers: {region: east}}
checks:
  enforce:
    - {target: T1}
    - {target: T2}
    - {target: T9}
    - {target: T10}
  limits: {teacher_audio_on_time: 100}
  optional: [speaker_audio_on_time, student_video_frozen, student_video_on_time, non_speaker_streams, stage_violations]
