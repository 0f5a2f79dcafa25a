# The stage of 40 classes on two cores, each of which hosts every class. The audiences are small, because
# a core's load does not depend on them. Pass --generators 4, because one loop cannot play 40 teachers.
seed: 1
duration: 30s

cluster: {regions: [west, east], round_trip: 40ms, floors: 3, cores: 2, relays_per_region: 2, workers_per_relay: 1, cpus: 8}

links: {clean: 1}

classes:
  - {name: class-1, viewers: 8, joins: &joins [{at: 1s, over: 4s, share: 1}], stage: &stage {start: 6s, interval: 3s, stay: 6s..9s}}
  - {name: class-2, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-3, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-4, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-5, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-6, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-7, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-8, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-9, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-10, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-11, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-12, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-13, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-14, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-15, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-16, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-17, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-18, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-19, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-20, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-21, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-22, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-23, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-24, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-25, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-26, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-27, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-28, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-29, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-30, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-31, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-32, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-33, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-34, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-35, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-36, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-37, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-38, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-39, viewers: 8, joins: *joins, stage: *stage}
  - {name: class-40, viewers: 8, joins: *joins, stage: *stage}
