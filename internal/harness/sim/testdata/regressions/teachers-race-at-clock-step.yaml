# Two waiting sessions of a teacher claim the epoch at a restarted core, whose class clock then steps.
seed: 92401416
duration: 28s
cluster: {regions: [west, east, north], floors: 2, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
clocks: {max_offset: 10m0s}
classes:
  - viewers: 2
    media: {teacher_video: {layers: []}, strokes: {rate: 10}}
    stage: {interval: 0s}
    joins: [{at: 4.501s, share: 0.3}]
    link_changes: [{at: 4.493s, duration: 1s, who: {share: 0.01}}]
    interruptions:
      - {at: 7.682s, who: {role: teacher}, action: second_device}
      - {at: 4.444s, action: second_device}
      - {at: 6.467s, who: {role: teacher}, action: second_device}
faults:
  - {at: 4.493s, action: restart, target: {names: [core-1]}, duration: 4.561s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
