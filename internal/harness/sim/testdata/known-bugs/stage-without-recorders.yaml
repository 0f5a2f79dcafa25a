# Both recorders are down for half of a lesson with video and speakers.
seed: 1
duration: 30s
cluster: {floors: 1, cores: 2, shards: 1, relays_per_region: 1, recorders: 2}
links: {clean: 1}
classes: [{viewers: 4, media: {strokes: {rate: 0}}, stage: {interval: 2s}}]
faults:
  - {at: 5s, action: restart, target: {role: recorder, count: 2}, duration: 15s}
checks:
  enforce:
    - {target: safety}
    - {target: T26, metrics: [recording_missing_audio]}
