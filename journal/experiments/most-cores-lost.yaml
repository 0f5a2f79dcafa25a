# 102 nodes and four small classes lose most of their cores. The report's table of control connections shows what the search costs.
seed: 1
duration: 30s
cluster: {regions: [north, south, east, west, center, coast], round_trip: 0s, floors: 6, cores: 12, gateways_per_region: 2, relays_per_region: 12}
links: {clean: 1}
classes:
  - {name: class-1, viewers: 6, region: north, data_saver_share: 1, joins: [{at: 1s, over: 6s, share: 1}], stage: {interval: 0s}}
  - {name: class-2, viewers: 6, region: south, data_saver_share: 1, joins: [{at: 1s, over: 6s, share: 1}], stage: {interval: 0s}}
  - {name: class-3, viewers: 6, region: east, data_saver_share: 1, joins: [{at: 1s, over: 6s, share: 1}], stage: {interval: 0s}}
  - {name: class-4, viewers: 6, region: west, data_saver_share: 1, joins: [{at: 1s, over: 6s, share: 1}], stage: {interval: 0s}}
faults:
  - {at: 14s, action: kill, target: {role: core, count: 11}}
