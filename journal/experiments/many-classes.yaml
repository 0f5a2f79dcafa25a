# A part of the peak evening at a tenth of its audience: many classes, and few viewers of each on a relay.
seed: 1
duration: 18s
cluster: {regions: [north, south, east], floors: 5, shards: 3, cores: 6, relays_per_region: 3, workers_per_relay: 2, cpus: 4}
classes:
  - {name: class-1, viewers: 80, joins: [{at: 1s, over: 4s, share: 1}], stage: {start: 3s}}
  - {name: class-2, viewers: 80, joins: [{at: 1s, over: 4s, share: 1}], stage: {start: 3s}}
  - {name: class-3, viewers: 80, joins: [{at: 1s, over: 4s, share: 1}], stage: {start: 3s}}
  - {name: class-4, viewers: 80, joins: [{at: 1s, over: 4s, share: 1}], stage: {start: 3s}}
  - {name: class-5, viewers: 80, joins: [{at: 1s, over: 4s, share: 1}], stage: {start: 3s}}
  - {name: class-6, viewers: 80, joins: [{at: 1s, over: 4s, share: 1}], stage: {start: 3s}}
  - {name: class-7, viewers: 80, joins: [{at: 1s, over: 4s, share: 1}], stage: {start: 3s}}
  - {name: class-8, viewers: 80, joins: [{at: 1s, over: 4s, share: 1}], stage: {start: 3s}}
