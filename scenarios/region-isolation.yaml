# Each region in turn is cut off from the other nodes: in both directions, inbound, then outbound. Clients still reach
# every node, and floor control keeps its quorum.
seed: 1
duration: 122s

cluster:
  regions: [west, east, north]
  floors: 5
  cores: 3
  relays_per_region: 3

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 600
    region: west
    stage: {start: 6s, interval: 2s, stay: 5s..8s}

faults:
  - {at: 12s, action: partition, direction: both, duration: 6s, target: {region: west, select: all}}
  - {at: 24s, action: partition, direction: both, duration: 6s, target: {region: east, select: all}}
  - {at: 36s, action: partition, direction: both, duration: 6s, target: {region: north, select: all}}
  - {at: 48s, action: partition, direction: inbound, duration: 6s, target: {region: west, select: all}}
  - {at: 60s, action: partition, direction: inbound, duration: 6s, target: {region: east, select: all}}
  - {at: 72s, action: partition, direction: inbound, duration: 6s, target: {region: north, select: all}}
  - {at: 84s, action: partition, direction: outbound, duration: 6s, target: {region: west, select: all}}
  - {at: 96s, action: partition, direction: outbound, duration: 6s, target: {region: east, select: all}}
  - {at: 108s, action: partition, direction: outbound, duration: 6s, target: {region: north, select: all}}

checks:
  enforce:
    - {target: safety}
    - {target: T15}
  min_promotions: 30
  min_demotions: 30
