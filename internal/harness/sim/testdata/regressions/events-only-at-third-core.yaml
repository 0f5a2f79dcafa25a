# From swarm seed 81000096: the teacher's strokes commit through a third core, which is cut off from the teacher's own.
seed: 81000096
duration: 37s
cluster: {floors: 1, cores: 4, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 10}}
    stage: {interval: 0s}
    joins: [{at: 9.292s, share: 0.3}]
    interruptions: [{at: 9.412s, who: {role: teacher}, action: second_device}]
faults:
  - {at: 1.557s, action: partition, target: {region: east, select: all}, duration: 5.4s}
  - {at: 6.52s, action: partition, target: {region: west, select: all}, duration: 4.037s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
