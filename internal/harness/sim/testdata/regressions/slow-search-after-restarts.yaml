# After repeated restarts of all relays, a viewer tried every relay without a heartbeat before the one that had the teacher.
seed: 481
duration: 30s
cluster: {regions: [west, east, north, south, centre, coast], floors: 1, cores: 2, shards: 1, relays_per_region: 2, relays: {west: 4}, workers_per_relay: 2}
links: {clean: 1}
classes:
  - viewers: 7
    region: centre
    media: {teacher_video: {layers: [{bitrate: 150000, frame_rate: 30}]}, strokes: {rate: 10}}
    stage:
      interval: 2.369s
      start: 6.692s
      stay: 903ms..1.806s
      leave_share: 1.0
      accept_delay: 0s..1ms
      bursts: [{at: 11.146s, count: 3}, {at: 12.107s, count: 6}]
    storms:
      - {at: 2.854s, over: 2.281s, share: 1.0, hold: 0s, taps: 5, tap_interval: 1ms..400ms, withdraw_share: 0.5, withdraw_after: 1ms..1s}
      - {at: 3.748s, over: 4ms, share: 0.3, hold: 693ms, taps: 2, tap_interval: 1ms..400ms}
    link_changes:
      - {at: 3.905s, duration: 4.558s, who: {share: 0.3, role: viewers}, both: {outage: true}}
      - {at: 3.37s, duration: 749ms, who: {share: 0.3}, down: {jitter: 35ms, reorder: 0.25}}
    interruptions:
      - {at: 4.324s, over: 87ms, who: {share: 1.0, role: volunteers}, action: forbidden_requests}
      - {at: 2.906s, over: 50ms, who: {share: 0.01}, action: address_change, duration: 505ms}
      - {at: 4.819s, who: {role: teacher}, action: second_device, region: coast}
      - {at: 6.235s, who: {role: teacher}, action: second_device, region: east}
      - {at: 1.106s, who: {role: teacher}, action: pause, duration: 59ms}
    viewer_regions: [east, south, centre]
    hand_audits: [27s]
faults:
  - {at: 3.831s, action: restart, target: {role: relay, select: all}, duration: 725ms, repeat: 4, interval: 869ms, optional: true}
  - {at: 4.126s, action: partition, target: {region: centre, select: all}, cut: all, client_regions: [west, east, north, south, coast], duration: 328ms}
  - {at: 4.126s, action: partition, target: {names: [gateway-1, floor-1, core-1, relay-1, relay-7, relay-13, relay-14, gateway-2, core-2, relay-2, relay-8, gateway-3, relay-3, relay-9, gateway-4, relay-4, relay-10, gateway-6, relay-6, relay-12]}, cut: clients, client_regions: [centre], duration: 328ms}
  - {at: 4.77s, action: partition, target: {role: floor, select: leader, count: 2}, direction: inbound, duration: 8.567s, peers: {names: [relay-9]}, optional: true}
  - {at: 5.614s, action: pause, target: {role: core, whole_machine: true}, duration: 7.282s, optional: true}
  - {at: 6.792s, action: partition, target: {region: east, select: all}, direction: both, duration: 5.218s, optional: true}
  - {at: 11.672s, action: pause, target: {names: [relay-10]}, duration: 225ms, after: {request: demote, phase: acknowledged, delay: 68ms, within: 4s}, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
