# A teacher joined behind a full uplink queue. Its clock was ahead by half of that queue, so the core refused its audio.
seed: 1
duration: 16s
cluster: {regions: [west], relays_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 3
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    joins: [{at: 0s, over: 100ms, share: 1}]
    link_changes: [{at: 1s, who: {role: teacher}, competing_uploads: 4, up: {cap: 1000000, queue: 450ms}}]
    interruptions: [{at: 4s, who: {role: teacher}, action: restart, duration: 1s}]
checks: {enforce: [{target: safety}, {target: T19, metrics: [path_recovery_violations]}]}
