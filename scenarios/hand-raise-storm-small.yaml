# The simulated suite of hand-raise-storm.yaml: its cluster, classes and checks with a smaller audience. T5 has a row for
# each pair of link classes, so most links are lossy, and the storm repeats so that the stage's samples fall into one.
seed: 1
suite: {seeds: 100}
duration: 90s

cluster:
  regions: [west, east]
  floors: 3
  cores: 2
  relays_per_region: 4
  workers_per_relay: 2

links: {clean: 1, fair: 2, poor: 2, bad: 2}

classes:
  - name: physics
    viewers: 56
    data_saver_share: 1
    stage: {start: 6s, interval: 1500ms, stay: 4s..7s, bursts: [{at: 29s, count: 1}]}
    storms:
      - {at: 10s, over: 2s, share: 1, hold: 5s, taps: 2, tap_interval: 150ms..400ms}
      - {at: 28s, over: 2s, share: 1, hold: 5s, taps: 2, tap_interval: 150ms..400ms}
      - {at: 46s, over: 2s, share: 1, hold: 5s, taps: 2, tap_interval: 150ms..400ms}
      - {at: 64s, over: 2s, share: 1, hold: 5s, taps: 2, tap_interval: 150ms..400ms}
  - name: algebra
    viewers: 21
    stage: {start: 6s, interval: 1800ms, stay: 3s..6s}
    stroke_bursts:
      - {at: 29s, count: 30}
  - name: biology
    viewers: 21
    stage: {start: 6s, interval: 2s, stay: 4s..7s}

checks:
  enforce_by_class: true
  enforce:
    - {target: T1}
    - {target: T5}
    - {target: T8}
    - {target: T9}
    - {target: T10}
  min_promotions: 15
