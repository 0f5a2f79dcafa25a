# T29 (b) and (c): nodes that are slow, not dead, while a healthy alternative exists.
seed: 1
duration: 112s

cluster: {regions: [west, east, north], round_trip: 40ms, floors: 3, cores: 3, relays_per_region: 3}

classes:
  - name: physics
    viewers: 240
    region: west
    joins: [{at: 1s, over: 4s, share: 1}]
    stage: {start: 4s, interval: 3s, stay: 5s..8s}

faults:
  # A relay loses a fifth of all its packets.
  - {at: 14s, action: impair, duration: 14s, cut: all, link: {loss: 0.2}, target: {role: relay, select: busiest}}
  # Each link between the teacher's region and the east falls to 1.5 Mbit/s. The path through the north stays clean.
  - {at: 36s, action: impair, duration: 33s, target: {region: west, select: all}, peers: {region: east}, link: {cap: 1500000, queue: 100ms}}
  # Every node stops for up to 400 ms in every second.
  - {at: 78s, action: stall, duration: 30s, stall: 50ms..400ms, period: 1s, target: {select: all}}

checks:
  enforce: [{target: T29}, {target: T9}, {target: T10}]
