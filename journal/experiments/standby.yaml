# The only relay of the west dies. `classroom-bench sim journal/experiments/standby.yaml --seeds 8`.
seed: 1
duration: 23s
cluster: {regions: [west, east], relays: {west: 1, east: 3}}
links: {clean: 1, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 60
    viewer_regions: [west]
    joins: [{at: 500ms, over: 2s, share: 1}]
    stage: {interval: 0s}
faults:
  - {at: 12s, action: kill, target: {role: relay, region: west}}
