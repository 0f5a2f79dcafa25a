# Three of four relays get the class 900 ms late, so that a viewer's two relays agree with each other.
seed: 30001028
duration: 36s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 2}
links: {fair: 2}
classes: [{viewers: 8, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 4.498s, action: impair, target: {select: busiest, standbys: also}, link: {delay: 906ms}, duration: 8.132s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
