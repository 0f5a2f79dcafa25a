# The cores keep the audio that no recorder has read for longer than ten minutes.
seed: 1
duration: 11m30s
cluster: {floors: 1, cores: 2, shards: 1, relays_per_region: 1, recorders: 2}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults: [{at: 10s, action: restart, duration: 11m, target: {role: recorder, select: all}}]
checks:
  enforce:
    - {target: safety}
    - {target: T26, metrics: [recording_missing_audio]}
