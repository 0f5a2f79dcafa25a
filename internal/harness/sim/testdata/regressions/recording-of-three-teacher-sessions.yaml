# A third session takes over from the first, which has outlasted the second. The recording has the played audio of each.
seed: 37100501
duration: 36s
cluster: {regions: [west, east, north], floors: 2, cores: 3, shards: 1, relays_per_region: 1, recorders: 1}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    interruptions: [{at: 7.791s, who: {role: teacher}, action: rejoin, duration: 1.509s}, {at: 5.338s, who: {role: teacher}, action: second_device}]
faults:
  - {at: 4.946s, action: partition, target: {region: east, select: all}, duration: 5.692s}
  - {at: 8.627s, action: partition, target: {region: north, select: all}, duration: 4s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
    - {target: T26, metrics: [recording_missing_audio]}
