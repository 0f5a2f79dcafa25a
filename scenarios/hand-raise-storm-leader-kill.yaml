# hand-raise-storm.yaml, with the floor leader killed in the middle of the storm. An election alone takes
# most of T8's 500 ms, so T8 is reported and T11 enforced.
seed: 1
duration: 70s

cluster:
  regions: [west, east]
  floors: 3
  cores: 2
  relays_per_region: 4
  workers_per_relay: 2

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 12000
    data_saver_share: 1
    joins: [{at: 1s, over: 20s, share: 1}]
    stage: {start: 23s, interval: 1500ms, stay: 4s..7s, bursts: [{at: 29s, count: 1}]}
    storms:
      - {at: 28s, over: 2s, share: 1, hold: 36s, taps: 2, tap_interval: 150ms..400ms}
  - name: algebra
    viewers: 200
    stage: {start: 20s, interval: 1800ms, stay: 3s..6s}
    stroke_bursts:
      - {at: 29s, count: 30}
  - name: biology
    viewers: 100
    stage: {start: 20s, interval: 2s, stay: 4s..7s}

faults:
  - {at: 29s, action: kill, target: {role: floor, select: leader, class: physics}}

checks:
  enforce_by_class: true
  enforce:
    - {target: T1}
    - {target: T5}
    - {target: T9}
    - {target: T10}
    - {target: T11}
  min_promotions: 15
