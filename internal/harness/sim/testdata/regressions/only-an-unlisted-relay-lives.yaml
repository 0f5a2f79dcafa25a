# All relays but one die. The viewers whose join did not list it asked a gateway only after 3 to 8 s.
seed: 1
duration: 30s
cluster: {regions: [west], relays_per_region: 12}
links: {clean: 1}
classes:
  - viewers: 8
    joins: [{at: 0s, over: 1s, share: 1}]
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
faults:
  - at: 5s
    action: kill
    target: {names: [relay-1, relay-2, relay-3, relay-4, relay-5, relay-6, relay-7, relay-8, relay-9, relay-10, relay-11]}
checks:
  enforce: [{target: T19, metrics: [path_recovery_violations]}, {target: convergence}]
