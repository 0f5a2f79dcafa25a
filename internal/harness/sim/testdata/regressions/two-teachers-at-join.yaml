# A viewer starts while two sessions of the teacher publish, and the older one's first frame arrives last.
seed: 810857
duration: 35s
cluster: {regions: [west, east, north], floors: 5, cores: 3, shards: 1, relays_per_region: 4}
links: {clean: 1}
classes:
  - viewers: 5
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    interruptions: [{at: 13.337s, who: {role: teacher}, action: second_device}]
faults:
  - {at: 4.644s, action: restart, target: {names: [floor-5], role: floor}, disk: restored, copy_age: 6.58s, duration: 6.689s}
  - {at: 5.49s, action: partition, target: {role: relay, select: all}, duration: 8.106s, cut: all}
  - {at: 10.074s, action: partition, target: {names: [floor-1, floor-4, core-1, relay-10]}, duration: 7.05s, cut: all, client_regions: [east]}
  - {at: 12.651s, action: partition, target: {serves: teacher}, direction: outbound, duration: 5s, cut: clients}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
