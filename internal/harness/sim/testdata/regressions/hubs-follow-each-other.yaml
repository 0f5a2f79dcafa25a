# The hubs' clocks get 200 ms ahead of the core's, and each has another hub as its second parent.
seed: 30006177
duration: 32s
cluster: {regions: [west, east, north, centre, coast], floors: 5, cores: 2, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 7
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 806ms, bursts: [{at: 6.924s, count: 10}]}
    link_changes: [{at: 5.504s, duration: 4s, both: {outage: true}}]
    interruptions:
      - {at: 1.686s, who: {role: teacher}, action: second_device, region: north}
      - {at: 8.64s, who: {role: teacher}, action: address_change, duration: 5.017s}
faults:
  - {at: 4.799s, action: kill, target: {names: [core-2]}}
  - {at: 6.666s, action: partition, target: {region: coast, select: all}, duration: 5.048s}
  - {at: 6.918s, action: clock_step, target: {region: coast}, step: 49ms}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
