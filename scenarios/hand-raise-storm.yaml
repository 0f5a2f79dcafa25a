# 12,000 students of one class raise their hands within two seconds, while that class and two neighbours
# go on with strokes and stage changes. The hands stay up for the half minute that the teacher needs to
# read the whole queue, whose pages shift if it changes.
#
# The 12,000 use the data saver (audio and board, no video), so that the run fits 32 idle CPUs. With
# data_saver_share 0 it needs about 100, such as 14 machines of 8. hand-raise-storm-small.yaml has the suite.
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

checks:
  enforce_by_class: true
  enforce:
    - {target: T1}
    - {target: T5}
    - {target: T8}
    - {target: T9}
    - {target: T10}
  min_promotions: 15
