# The teacher is heard before floor control can name the class to the recorder, or stamp its start.
seed: 37100135
duration: 30s
cluster: {floors: 2, cores: 1, shards: 1, relays_per_region: 1, recorders: 1}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 1.249s, action: restart, target: {select: all}, stagger: 226ms, duration: 152ms}
  - {at: 2.495s, action: partition, target: {region: east}, duration: 5.875s}
  - {at: 5.397s, action: add, target: {role: core}}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
    - {target: T26, metrics: [recording_missing_audio]}
