# A different schedule of node and disk faults for each seed. Events must keep their order and content.
seed: 1
duration: 36s
cluster: {regions: [west, east, north], floors: 3, cores: 3, relays_per_region: 3}
links: {clean: 1}
classes:
  - viewers: 6
    joins: [{at: 500ms, over: 1s, share: 1}]
    stage: {start: 3s, interval: 1500ms, stay: 2s..3s}
random_faults:
  start: 3s
  end: 25s
  gap: 1s..3s
  choices:
    - {action: pause, duration: 100ms..2s}
    - {action: restart, duration: 100ms..2s}
    - {action: drain, duration: 100ms..1s}
    - {action: partition, duration: 200ms..2s, direction: inbound, cut: all}
    - {action: partition, duration: 200ms..2s, target: {region: west, select: all}, peers: {region: east}}
    - {action: restart, disk: power_loss, duration: 100ms..1s, target: {role: floor, select: leader}}
    - {action: restart, disk: wiped, duration: 100ms..1s, target: {role: floor}}
checks:
  enforce:
    - {target: T9}
    - {target: T10}
