# Fifteen minutes with 20,000 viewers at a time: slides, quizzes, storms, classes that start and end, and a
# restart of every node in turn. Renewals, snapshots and rebalancing therefore happen under load. Renewals move
# viewers between machines, so most use the data saver.
seed: 1
duration: 15m

cluster:
  regions: [north, south, east]
  floors: 6
  shards: 4
  cores: 6
  relays_per_region: 10
  workers_per_relay: 2

classes:
  - name: physics
    viewers: 10000
    data_saver_share: 0.95
    joins: &joins [{at: 1s, over: 30s, share: 0.9}, {at: 1m, over: 5m, share: 0.1}]
    slide_interval: 45s
    storms: [{at: 100s, over: 2s, share: 0.4, hold: 20s}, {at: 500s, over: 2s, share: 0.4, hold: 20s}]
    quizzes:
      - {at: 200s, duration: 20s, answers: {at: 202s, over: 15s, share: 0.9}}
      - {at: 800s, duration: 20s, answers: {at: 802s, over: 15s, share: 0.9}}
  - {name: chemistry, viewers: 3000, data_saver_share: 0.95, joins: *joins, slide_interval: 70s, leaves: [{at: 10m, over: 4m, share: 0.1}]}
  - {name: history, viewers: 1000, data_saver_share: 0.95, joins: *joins}
  - name: algebra
    viewers: 5000
    data_saver_share: 0.95
    joins: *joins
    end: 430s
    slide_interval: 50s
    quizzes: [{at: 300s, duration: 20s, answers: {at: 302s, over: 15s, share: 0.9}}]
  - {name: english, viewers: 1000, data_saver_share: 0.95, joins: *joins, end: 10m}
  - {name: biology, viewers: 5000, data_saver_share: 0.95, start: 465s, joins: [{at: 420s, over: 30s, share: 1}], stage: {start: 473s}, slide_interval: 50s}
  - {name: geometry, viewers: 1000, data_saver_share: 0.95, start: 630s, joins: [{at: 590s, over: 30s, share: 1}], stage: {start: 638s}}

faults:
  - {at: 2m, action: drain, duration: 300ms, stagger: 15s, target: {select: all}}

checks:
  enforce:
    - {target: T1}
    - {target: T2}
    - {target: T3}
    - {target: T4}
    - {target: T5}
    - {target: T6}
    - {target: T7}
    - {target: T8}
    - {target: T9}
    - {target: T10}
    - {target: T16}
    - {target: T18}
  min_promotions: 600
  min_demotions: 600
