# The only core restarts while both recorders are down, and once lost the audio of that time.
seed: 5145
duration: 32s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1, recorders: 2}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 8.857s, action: restart, target: {names: [core-1]}, duration: 1s}
  - {at: 1.811s, action: restart, target: {role: recorder}, duration: 8.44s}
  - {at: 7.359s, action: restart, target: {role: recorder}, duration: 2s}
checks:
  enforce:
    - {target: safety}
    - {target: T26, metrics: [recording_missing_audio]}
