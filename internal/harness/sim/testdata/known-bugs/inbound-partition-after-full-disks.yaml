# A leader receives nothing from 11.13 s on, shortly after two disks were full.
seed: 12
duration: 36s
cluster: {regions: [west, east, north], floors: 5, relays_per_region: 1}
links: {clean: 3, bad: 1}
classes:
  - name: physics
    viewers: 8
    data_saver_share: 0.5
    joins:
      - {at: 500ms, over: 1s, share: 0.6}
      - {at: 4s, over: 22s, share: 0.4}
    stage: {start: 3s, interval: 700ms, stay: 1s..2s, toggle_share: 0.3}
    storms: [{at: 12s, over: 2s, share: 1, hold: 3s}]
random_faults:
  start: 3s
  end: 25s
  gap: 2s..3s
  choices:
    - {action: pause, duration: 200ms..2s, target: {role: floor, select: leader}}
    - {action: pause, duration: 3s, target: {role: floor, select: leader, count: 3}}
    - {action: partition, direction: outbound, duration: 200ms..2s, target: {role: floor, select: leader}}
    - {action: partition, direction: inbound, duration: 200ms..2s, target: {role: floor, select: leader}}
    - {action: clock_step, step: 20s, simulated_only: true, target: {role: floor}}
    - {action: restart, disk: power_loss, duration: 200ms..1s, target: {role: floor, select: all}}
    - {action: restart, disk: wiped, duration: 200ms..1s, target: {role: floor, select: leader}}
    - {action: restart, disk: torn_tail, duration: 200ms..1s, target: {role: floor, select: leader}}
    - {action: restart, disk: corrupt, duration: 200ms..1s, target: {role: floor}}
    - {action: restart, disk: restored, copy_age: 2s, duration: 200ms..1s, target: {role: floor, select: leader}}
    - {action: slow_disk, latency: 300ms, duration: 1s..2s, target: {role: floor, select: leader}}
    - {action: full_disk, duration: 1s..2s, target: {role: floor, select: leader}}
checks:
  enforce:
    - {target: T9}
    - {target: T10}
    - {target: T11}
  optional: [writes_resumed_max]
  min_promotions: 5
