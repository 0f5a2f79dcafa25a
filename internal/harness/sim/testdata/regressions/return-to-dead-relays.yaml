# A speaker returns to the audience after the first three relays of its list have died.
seed: 30005711
duration: 32s
cluster: {regions: [west, east, north], floors: 1, cores: 4, shards: 1, relays_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 5
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s, bursts: [{at: 7.532s, count: 1}, {at: 2.129s, count: 1}]}
    interruptions: [{at: 7.576s, who: {role: teacher}, action: rejoin, duration: 2s}]
faults:
  - {at: 3.934s, action: kill, target: {names: [core-3]}}
  - {at: 4.442s, action: kill, target: {names: [relay-2, relay-5, relay-6]}}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
