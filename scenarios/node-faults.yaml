# Hubs, cores, a link between regions and a whole region fail, during promotions and a storm. Then all
# gateways and floor nodes are down for a minute, in which a relay and the teacher's core fail too.
seed: 1
suite: {seeds: 170, viewers: 90}
duration: 133s

cluster:
  regions: [west, east, north]
  floors: 5
  cores: 3
  relays_per_region: 4

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 600
    region: west
    stage: {start: 6s, interval: 2s, stay: 5s..8s}
    storms: [{at: 21s, over: 2s, share: 0.4, hold: 4s}, {at: 62s, over: 2s, share: 1, hold: 4s}]

faults:
  - {at: 9s, after: {request: invite, phase: acknowledged}, action: restart, duration: 2s, target: {tier: hub, region: east}}
  - {at: 14s, after: {request: accept, phase: sent}, action: restart, duration: 3s, target: {role: core, serves: teacher}}
  - {at: 22s, action: pause, duration: 1s, target: {role: core, serves: teacher}}
  - {at: 27s, action: pause, duration: 400ms, repeat: 4, interval: 1s, target: {tier: edge, select: busiest}}
  - {at: 32s, action: partition, direction: inbound, cut: all, duration: 3s, target: {role: core, serves: teacher}}
  - {at: 38s, action: partition, duration: 4s, target: {region: west, select: all}, peers: {region: east}}
  - {at: 46s, action: restart, duration: 5s, target: {region: west, select: all}}
  - {at: 56s, action: restart, duration: 60s, target: {role: gateway, select: all}}
  - {at: 56s, action: restart, duration: 60s, target: {role: floor, select: all}}
  - {at: 70s, action: kill, target: {role: relay, select: busiest}}
  - {at: 84s, action: kill, target: {role: core, serves: teacher}}
  - {at: 98s, action: kill, target: {role: core, serves: teacher}}

checks:
  enforce:
    - {target: T6}
    - {target: T9}
    - {target: T10}
    - {target: T12}
    - {target: T15}
  min_promotions: 15
  min_demotions: 15
