# Two sessions of a teacher finish their joins at once after an outage of all gateways, and the newer one ends.
seed: 60200351
duration: 42s
cluster: {regions: [west, east, north], floors: 3, cores: 3, shards: 1, relays_per_region: 4, gateways_per_region: 2}
links: {clean: 1}
clocks: {max_offset: 10m0s, max_drift_ppm: 200}
classes:
  - viewers: 5
    region: east
    media:
      teacher_video: {layers: [{bitrate: 22000, frame_rate: 15}, {bitrate: 218000, frame_rate: 15}, {bitrate: 354000, frame_rate: 15}]}
      strokes: {rate: 10, min_point_count: 100, max_point_count: 100}
      audio: {bitrate: 48000, size_variation: 0.47}
    stage: {interval: 5.932s, start: 7.514s, stay: 3.973s..7.946s, leave_share: 0.0, bursts: [{at: 2.169s, count: 12}, {at: 6.086s, count: 1}]}
    joins: [{at: 0s, over: 107ms, share: 0.3}, {at: 10.551s, over: 75ms, share: 0.3}]
    storms: [{at: 10.54s, over: 5ms, share: 1.0, hold: 0s}, {at: 4.574s, over: 41ms, share: 1.0, hold: 286ms}]
    link_changes: [{at: 5.041s, duration: 321ms, who: {share: 1.0, role: viewers}, down: {cap: 323000, queue: 609ms}}]
    interruptions:
      - {at: 6.812s, over: 574ms, who: {share: 1.0}, action: restart, duration: 8.559s}
      - {at: 10.384s, over: 163ms, who: {share: 0.5}, action: rejoin, duration: 4.559s}
      - {at: 5.019s, who: {role: teacher}, action: restart, duration: 204ms}
      - {at: 8.594s, who: {role: teacher}, action: second_device, region: east}
      - {at: 4.827s, who: {role: teacher}, action: pause, duration: 6.634s}
faults:
  - {at: 1.491s, action: restart, target: {role: gateway, select: all}, duration: 8.602s, optional: true}
  - {at: 3.454s, action: partition, target: {region: north, select: all}, direction: both, duration: 1.42s, optional: true}
  - {at: 4.455s, action: restart, target: {role: floor, select: leader}, disk: power_loss, duration: 1.19s, after: {request: raise_hand, phase: sent, delay: 77ms, within: 4s}, optional: true}
  - {at: 4.533s, action: partition, target: {region: west, select: all}, direction: both, duration: 69ms, repeat: 2, interval: 361ms, peers: {region: east}, optional: true}
  - {at: 8.053s, action: partition, target: {region: north, select: all}, direction: inbound, duration: 6.492s, optional: true}
  - {at: 9.472s, action: partition, target: {role: core, whole_machine: true}, direction: inbound, duration: 6.441s, peers: {region: east, select: all}, after: {request: demote, phase: sent, delay: 142ms, within: 4s}, optional: true}
  - {at: 9.764s, action: partition, target: {region: west, select: all}, direction: inbound, duration: 5.207s, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
