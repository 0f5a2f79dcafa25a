# Seven of eight students have wide, bad links, and about half of them are on stage at any time.
seed: 1
duration: 36s
cluster: {regions: [west, east], round_trip: 60ms, floors: 1, shards: 1, cores: 2, relays_per_region: 1}
link_classes:
  b1: {base: bad, both: {cap: 1150000}}
  b2: {base: bad, both: {cap: 1600000}}
  b3: {base: bad, both: {cap: 2400000}}
  b4: {base: bad, both: {cap: 3800000}}
links: {b1: 2, b2: 2, b3: 2, b4: 1, clean: 1}
classes:
  - {name: m, viewers: 8, stage: {start: 5s, interval: 1500ms, stay: 5s..8s}}
checks: {enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T4}, {target: T5}, {target: T6}, {target: T7}, {target: T18}]}
