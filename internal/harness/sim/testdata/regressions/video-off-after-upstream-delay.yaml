# Frames that were late before the relay counted as a queue on clean links, whose viewers then kept their video off.
seed: 44101608
duration: 34s
cluster: {regions: [west, east], floors: 3, cores: 2, shards: 2, relays_per_region: 3, relays: {east: 2}}
links: {clean: 3, fair: 1, poor: 1, bad: 3}
classes:
  - viewers: 7
    region: west
    media:
      teacher_video: {layers: [{bitrate: 31000, frame_rate: 5}, {bitrate: 177000, frame_rate: 5}]}
      strokes: {rate: 60, min_point_count: 1, max_point_count: 8}
      student_video: {layers: []}
    stage: {interval: 2.946s, start: 3.306s, stay: 674ms..1.348s, leave_share: 0.0}
    joins: [{at: 10.49s, over: 49ms, share: 0.3}, {at: 2.805s, over: 1.949s, share: 0.3}]
    storms: [{at: 7.731s, over: 105ms, share: 0.3, hold: 53ms, withdraw_share: 0.5, withdraw_after: 1ms..1s}]
    link_changes:
      - {at: 11.312s, duration: 4.849s, who: {share: 0.3}, up: {cap: 118000, queue: 444ms, jitter: 60ms, reorder: 0.18}}
      - {at: 7.732s, duration: 5.608s, who: {role: teacher}, both: {delay: 15ms, mtu: 300}}
      - {at: 9.83s, duration: 158ms, who: {share: 0.5}, both: {cap: 212000, queue: 47ms, jitter: 54ms, reorder: 0.39}}
    hand_audits: [31s]
faults:
  - {at: 3.534s, action: partition, target: {region: east, select: all}, cut: all, client_regions: [west], duration: 520ms}
  - {at: 3.534s, action: partition, target: {names: [gateway-1, floor-1, floor-3, core-1, relay-1, relay-3, relay-5]}, cut: clients, client_regions: [east], duration: 520ms}
  - {at: 8.86s, action: clock_step, target: {role: relay, select: all}, step: 446ms, optional: true}
  - {at: 10.49s, action: restart, target: {role: core, serves: teacher}, duration: 5.779s, optional: true}
  - {at: 10.492s, action: pause, target: {role: core, serves: teacher}, duration: 432ms, repeat: 4, interval: 875ms, optional: true}
  - {at: 10.53s, action: impair, target: {role: floor, select: leader, count: 2}, direction: both, link: {loss: 0.6}, peers: {names: [floor-3]}, duration: 263ms, optional: true}
link_variation: {interval: 1s..8s, end: 11.852s}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
