# Viewers with wide links stayed on a layer that is larger than the batches of their ticks, and showed almost none of its frames.
seed: 1
duration: 15s
cluster: {regions: [west], relays_per_region: 1}
link_classes:
  unlimited: {both: {cap: 100000000, loss: 0}}
  wide: {both: {cap: 18000000, loss: 0}}
links: {unlimited: 1, wide: 1}
classes:
  - viewers: 2
    media:
      teacher_video:
        layers: [{bitrate: 150000, frame_rate: 30}, {bitrate: 7000000, frame_rate: 30}, {bitrate: 16000000, frame_rate: 30}]
        keyframe_ratio: 2
        size_variation: 0.1
    stage: {interval: 0s}
    link_changes: [{at: 0s, who: {role: teacher}, both: {cap: 100000000, loss: 0}}]
checks:
  enforce: [{target: T1, metrics: [teacher_audio_on_time]}, {target: T2, metrics: [teacher_video_frozen, teacher_video_on_time]}]
