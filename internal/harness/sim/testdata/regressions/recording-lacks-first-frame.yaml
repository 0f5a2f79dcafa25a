# One viewer plays the first frame of a teacher's session, which the recorder gets only from a core's backlog.
seed: 30780
duration: 37s
cluster: {regions: [west, east, north], floors: 1, cores: 2, shards: 1, relays_per_region: 1, recorders: 1}
links: {clean: 1}
classes:
  - viewers: 7
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    stroke_bursts: [{at: 8.301s, count: 209}]
    storms: [{at: 4.634s, share: 1.0}]
    interruptions:
      - {at: 1.666s, who: {role: teacher}, action: second_device, region: east}
      - {at: 6.424s, who: {role: teacher}, action: pause, duration: 5.813s}
      - {at: 1.914s, who: {role: teacher}, action: address_change, duration: 5.037s}
faults:
  - {at: 8.067s, action: add, target: {role: core}}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
    - {target: T26, metrics: [recording_missing_audio, recording_missing_events]}
