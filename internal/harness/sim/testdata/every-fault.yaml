# Every action and every way to choose a target, one after another. Events must keep their order and content.
seed: 1
duration: 44s
cluster: {regions: [west, east], relays: {west: 4, east: 3}}
links: {clean: 1}
classes:
  - name: physics
    viewers: 10
    viewer_regions: [west]
    joins: [{at: 500ms, over: 1s, share: 1}]
    stage: {start: 3s, interval: 1s, stay: 2s..3s}
faults:
  - {at: 2s, action: add, target: {role: relay, region: west}}
  - {at: 3s, after: {request: invite, phase: sent, delay: 10ms}, action: restart, disk: wiped, duration: 1s, target: {role: floor, select: leader}}
  - {at: 6s, action: kill, target: {role: relay, select: busiest}}
  - {at: 8s, action: pause, duration: 1s, target: {role: relay, select: gained_most, standbys: also}}
  - {at: 11s, action: partition, direction: outbound, duration: 300ms, repeat: 2, interval: 1s, target: {tier: hub, region: east}}
  - {at: 13s, action: partition, cut: all, duration: 1s, target: {serves: teacher}}
  - {at: 16s, action: pause, duration: 4s, target: {role: floor, select: leader, count: 2}}
  - {at: 22s, action: impair, link: {loss: 0.05, delay: 40ms}, duration: 1s, target: {region: west, select: all}, peers: {region: east}}
  - {at: 24s, action: restart, disk: restored, copy_age: 10s, duration: 200ms, target: {role: floor, select: follower}}
  - {at: 27s, action: restart, disk: torn_tail, duration: 200ms, target: {role: floor}}
  - {at: 30s, action: restart, disk: corrupt, duration: 200ms, target: {role: floor}}
  - {at: 33s, action: slow_disk, latency: 100ms, duration: 1s, target: {role: floor, select: leader}}
  - {at: 35s, action: full_disk, duration: 1s, target: {role: floor, select: follower}}
  - {at: 36s, action: clock_step, step: -5s, simulated_only: true, target: {tier: second_core}}
  - {at: 37s, action: drain, duration: 200ms, stagger: 1s, target: {role: gateway, select: all}}
checks:
  enforce:
    - {target: T9}
    - {target: T10}
