# The only recorder returns after more events than a watch has. It reads them from floor control's files.
seed: 20668
duration: 32s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1, recorders: 1}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 60}}, stage: {interval: 0s}}]
faults:
  - {at: 2.934s, action: restart, target: {}, duration: 15s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
    - {target: T26, metrics: [recording_missing_audio, recording_missing_events]}
