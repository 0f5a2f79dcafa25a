# Both recorders are down, and the only core that has the audio of that time never returns.
seed: 5145
duration: 32s
cluster: {floors: 1, cores: 2, shards: 1, relays_per_region: 1, recorders: 2}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 2s, action: restart, target: {role: recorder, count: 2}, duration: 18s}
  - {at: 4s, action: restart, target: {names: [core-2]}, duration: 6s}
  - {at: 16s, action: kill, target: {names: [core-1]}}
checks:
  enforce:
    - {target: safety}
    - {target: T26, metrics: [recording_missing_audio]}
