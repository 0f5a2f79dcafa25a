# A core restarts behind a partition and takes a later class time from its wall clock, to which everyone steps afterwards.
seed: 30020646
duration: 36s
cluster: {floors: 3, cores: 2, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 1, region: east, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 11.574s, action: restart, target: {select: all}, duration: 91ms, repeat: 2, interval: 220ms}
  - {at: 11.581s, action: partition, target: {region: west, select: all}, cut: all, client_regions: [east], duration: 5s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
