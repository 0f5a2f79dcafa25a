# A region fails, and the three relays left get 3.5 times the viewers that they can serve with video.
# `classroom-bench sim journal/experiments/overloaded-siblings.yaml`.
seed: 1
duration: 41s
cluster: {regions: [west, east], relays: {west: 8, east: 3}, relay_slowdown: 20}
links: {clean: 6, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 1000
    region: east
    viewer_regions: [west]
    joins: [{at: 500ms, over: 22s, share: 1}]
    stage: {start: 24s, interval: 2s, stay: 4s..7s}
faults:
  - {at: 29s, action: kill, target: {role: relay, region: west, select: all}, check: T13}
checks:
  enforce: [{target: T13}]
