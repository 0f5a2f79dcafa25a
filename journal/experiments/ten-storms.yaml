# T8's Goal: ten classes storm at once. The links add no delay, so an answer takes the time from relay in to relay out.
seed: 1
duration: 30s
cluster: {regions: [west, center, east], floors: 5, cores: 3, relays_per_region: 2}
link_classes:
  ideal: {both: {delay: 0s, jitter: 0s, loss: 0, cap: 100000000}}
links: {ideal: 1}
classes:
  - name: class-1
    viewers: 1200
    data_saver_share: 1
    joins: &joins [{at: 1s, over: 12s, share: 1}]
    stage: &stage {interval: 0s}
    storms: &storms [{at: 18s, over: 2s, share: 1, hold: 0s}]
  - {name: class-2, viewers: 1200, data_saver_share: 1, joins: *joins, stage: *stage, storms: *storms}
  - {name: class-3, viewers: 1200, data_saver_share: 1, joins: *joins, stage: *stage, storms: *storms}
  - {name: class-4, viewers: 1200, data_saver_share: 1, joins: *joins, stage: *stage, storms: *storms}
  - {name: class-5, viewers: 1200, data_saver_share: 1, joins: *joins, stage: *stage, storms: *storms}
  - {name: class-6, viewers: 1200, data_saver_share: 1, joins: *joins, stage: *stage, storms: *storms}
  - {name: class-7, viewers: 1200, data_saver_share: 1, joins: *joins, stage: *stage, storms: *storms}
  - {name: class-8, viewers: 1200, data_saver_share: 1, joins: *joins, stage: *stage, storms: *storms}
  - {name: class-9, viewers: 1200, data_saver_share: 1, joins: *joins, stage: *stage, storms: *storms}
  - {name: class-10, viewers: 1200, data_saver_share: 1, joins: *joins, stage: *stage, storms: *storms}
checks: {enforce: [{target: T8}]}
