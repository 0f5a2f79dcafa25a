# Three sessions of the teacher publish for a moment, and a merger has room for two streams of a track.
seed: 104207
duration: 30s
cluster: {floors: 1, cores: 2, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    interruptions: [{at: 6.982s, who: {role: teacher}, action: second_device}, {at: 6.413s, who: {role: teacher}, action: second_device}]
faults:
  - {at: 7.028s, action: add, target: {role: core}}
checks: {enforce: [{target: safety}, {target: T19}, {target: convergence}]}
