# The only relay of the west dies in a storm of hands, while students speak.
seed: 1
duration: 25s
cluster: {regions: [west, east], relays: {west: 1, east: 3}}
links: {clean: 1, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 80
    viewer_regions: [west]
    joins: [{at: 500ms, over: 2s, share: 1}]
    stage: {start: 5s, interval: 2s, stay: 4s..7s}
    storms: [{at: 13500ms, over: 1s, share: 0.9, hold: 4s}]
faults:
  - {at: 14s, action: kill, target: {role: relay, region: west}}
checks: {enforce: [{target: T8, metrics: [hand_answer_p99]}]}
