# One fault of a core, a relay or a link between regions after another, drawn from the seed.
seed: 1
duration: 40s
cluster: {regions: [west, east, north], cores: 3, relays_per_region: 3, workers_per_relay: 2}
links: {clean: 1}
classes:
  - name: physics
    viewers: 12
    joins: [{at: 500ms, over: 1s, share: 1}]
    stage: {start: 3s, interval: 1500ms, stay: 3s..5s}
random_faults:
  start: 4s
  end: 34s
  gap: 2s..4s
  choices:
    - {action: restart, duration: 100ms..2s, target: {role: core}}
    - {action: restart, duration: 100ms..2s, target: {role: core, serves: teacher}}
    - {action: restart, duration: 100ms..2s, target: {tier: hub}}
    - {action: restart, duration: 100ms..2s, target: {role: relay, select: busiest}}
    - {action: pause, duration: 100ms..2s, target: {role: core}}
    - {action: pause, duration: 100ms..2s, target: {role: relay}}
    - {action: pause, duration: 300ms, repeat: 3, interval: 700ms, target: {role: relay, select: busiest}}
    - {action: drain, duration: 200ms, target: {role: core}}
    - {action: drain, duration: 200ms, target: {role: relay}}
    - {action: partition, direction: inbound, cut: all, duration: 500ms..3s, target: {role: relay, select: busiest}}
    - {action: partition, direction: outbound, duration: 500ms..3s, target: {role: core}}
    - {action: partition, direction: inbound, duration: 500ms..3s, target: {role: core}}
    - {action: partition, duration: 1s..3s, target: {region: west, select: all}, peers: {region: east}}
    - {action: restart, duration: 1s..2s, target: {region: east, select: all}}
checks:
  enforce:
    - {target: T1}
    - {target: T9}
    - {target: T10}
