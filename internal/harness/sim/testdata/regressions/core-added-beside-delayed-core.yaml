# A core that was added behind an asymmetric delay had a class clock 81 ms behind, so its viewers played over a second late.
seed: 53662
duration: 1m3s
cluster: {floors: 3, cores: 2, shards: 1, relays_per_region: 1}
links: {fair: 2}
classes: [{viewers: 1, region: east, media: {teacher_video: {layers: [{bitrate: 228000, frame_rate: 10}]}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 5.349s, action: impair, target: {}, direction: outbound, link: {delay: 163ms, reorder: 0.22}, duration: 26.508s}
  - {at: 8.408s, action: add, target: {role: core}}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
