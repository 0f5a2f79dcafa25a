# Each kind of failover on lossy links, with up to four speakers.
seed: 1
duration: 52s
cluster: {regions: [west, east, north], floors: 3, cores: 3, relays_per_region: 1}
links: {fair: 1, poor: 1, bad: 2}
classes:
  - name: physics
    viewers: 16
    region: west
    joins: [{at: 500ms, over: 2s, share: 1}]
    stage: {start: 4s, interval: 2s, stay: 5s..8s}
faults:
  - {at: 11s, action: restart, duration: 2s, target: {role: relay, select: busiest}}
  - {at: 18300ms, action: restart, duration: 2s, target: {role: core, serves: teacher}}
  - {at: 25600ms, action: partition, direction: inbound, cut: all, duration: 3s, target: {role: core, serves: teacher}}
  - {at: 32900ms, action: partition, direction: both, duration: 4s, target: {region: west, select: all}}
  - {at: 40200ms, action: partition, direction: inbound, duration: 4s, target: {region: east, select: all}}
  - {at: 46500ms, action: partition, direction: outbound, duration: 4s, target: {region: north, select: all}}
checks: {enforce: [{target: safety}, {target: T15}]}
