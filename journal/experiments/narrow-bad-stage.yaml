# Eight of eleven students have narrow, bad links.
seed: 1
duration: 44s
cluster: {regions: [west, east], round_trip: 60ms, floors: 1, shards: 1, cores: 2, relays_per_region: 1}
link_classes:
  b1: {base: bad, both: {cap: 450000}}
  b2: {base: bad, both: {cap: 560000}}
  b3: {base: bad, both: {cap: 710000}}
  b4: {base: bad, both: {cap: 890000}}
links: {b1: 2, b2: 2, b3: 2, b4: 2, clean: 3}
classes:
  - {name: m, viewers: 11, stage: {start: 8s, interval: 2s, stay: 5s..8s}}
checks: {enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T4}, {target: T5}, {target: T6}, {target: T7}, {target: T18}]}
