# 10 recorded classes of 20 students on one small cluster. `make bench-class` compares the servers' CPU time for 10 and for 30 of them.
seed: 1
duration: 36s

cluster: {regions: [west], floors: 3, cores: 3, recorders: 1, relays_per_region: 4, workers_per_relay: 1}

classes:
  - {name: class-1, viewers: 20, joins: &joins [{at: 1s, over: 3s, share: 1}], stage: &stage {start: 4s}}
  - {name: class-2, viewers: 20, joins: *joins, stage: *stage}
  - {name: class-3, viewers: 20, joins: *joins, stage: *stage}
  - {name: class-4, viewers: 20, joins: *joins, stage: *stage}
  - {name: class-5, viewers: 20, joins: *joins, stage: *stage}
  - {name: class-6, viewers: 20, joins: *joins, stage: *stage}
  - {name: class-7, viewers: 20, joins: *joins, stage: *stage}
  - {name: class-8, viewers: 20, joins: *joins, stage: *stage}
  - {name: class-9, viewers: 20, joins: *joins, stage: *stage}
  - {name: class-10, viewers: 20, joins: *joins, stage: *stage}
