# A round trip of over 2 s made the core discard all audio as late, so that nothing ever corrected its estimate.
seed: 101154
duration: 30s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 4, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 6.543s, action: impair, target: {standbys: also}, link: {delay: 1.246s}, duration: 4.787s}
checks: {enforce: [{target: safety}, {target: T19}, {target: convergence}]}
