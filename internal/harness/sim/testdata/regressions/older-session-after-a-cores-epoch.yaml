# A session that has missed a newer one's whole epoch must not take the class from it while a core holds the next.
seed: 30045766
duration: 30s
cluster: {regions: [west, east, north, south, centre, coast], floors: 3, cores: 3, shards: 1, relays_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 6
    region: coast
    media: {teacher_video: {layers: []}, strokes: {rate: 60, min_point_count: 1, max_point_count: 8}}
    stage: {interval: 0s, stay: 2.441s..4.882s, leave_share: 1.0, accept_delay: 0s..5s, bursts: [{at: 4.641s, count: 3}, {at: 8.884s, count: 6}]}
    stroke_bursts: [{at: 9.151s, count: 20}]
    link_changes:
      - {at: 5.313s, duration: 3.784s, who: {share: 1.0, role: volunteers}, both: {outage: true}}
      - {at: 5.283s, duration: 5.539s, who: {share: 1.0}, competing_flows: 1, both: {cap: 1210000}}
      - {at: 4.669s, duration: 506ms, who: {share: 0.5, role: viewers}, up: {loss: 0.41, cap: 63000, queue: 38ms}}
      - {at: 8.342s, duration: 7.321s, who: {role: teacher}, down: {outage: true}}
    interruptions:
      - {at: 4.838s, who: {role: teacher}, action: second_device, region: west}
      - {at: 7.287s, who: {role: teacher}, action: second_device, region: south}
      - {at: 1.025s, who: {role: teacher}, action: second_device, region: north}
    viewer_regions: [east, north, south]
    hand_audits: [27s]
faults:
  - {at: 2.187s, action: partition, target: {region: west, select: all}, direction: both, duration: 4.678s, peers: {region: south}, optional: true}
  - {at: 2.203s, action: impair, target: {names: [relay-10]}, direction: both, link: {loss: 0.27}, duration: 1.48s, optional: true}
  - {at: 4.195s, action: partition, target: {region: west, select: all}, cut: all, client_regions: [east, north, south, centre, coast], duration: 57ms}
  - {at: 4.195s, action: partition, target: {names: [gateway-2, floor-2, core-2, relay-2, relay-8, gateway-3, floor-3, core-3, relay-3, relay-9, gateway-4, relay-4, relay-10, gateway-5, relay-5, relay-11, gateway-6, relay-6, relay-12]}, cut: clients, client_regions: [west], duration: 57ms}
  - {at: 4.488s, action: partition, target: {names: [relay-3]}, direction: inbound, duration: 8.13s, peers: {names: [gateway-4]}, optional: true}
  - {at: 4.503s, action: restart, target: {role: floor, select: leader}, duration: 208ms, repeat: 4, interval: 453ms, optional: true}
  - {at: 4.536s, action: restart, target: {region: east, select: all}, duration: 5.672s, optional: true}
  - {at: 5.19s, action: partition, target: {role: core, serves: teacher}, direction: inbound, duration: 3.285s, peers: {names: [core-1, core-2]}, optional: true}
  - {at: 5.293s, action: clock_step, target: {names: [gateway-2, gateway-5, core-2, relay-1, relay-2, relay-3, relay-8, relay-9, relay-11, relay-12]}, step: 34m43.439s, optional: true}
  - {at: 8.339s, action: pause, target: {names: [relay-2, relay-4, relay-6, relay-7, relay-8, relay-9]}, duration: 130ms, optional: true}
  - {at: 8.339s, action: restart, target: {role: floor, select: leader}, duration: 606ms, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
