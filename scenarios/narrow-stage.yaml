# T5 and T6 where they are hardest: most students who go on stage have narrow links with 5 to 40% loss, and three voices speak at once.
seed: 1
suite: {seeds: 200}
duration: 44s

cluster: {regions: [west, east], round_trip: 60ms, floors: 1, shards: 1, cores: 2, relays_per_region: 1}

link_classes:
  bad-450: {base: bad, both: {cap: 450000}}
  bad-700: {base: bad, both: {cap: 700000}}
  poor-550: {base: poor, both: {cap: 550000}}
  fair-450: {base: fair, both: {cap: 450000}}
links: {bad-450: 3, bad-700: 2, poor-550: 2, fair-450: 2, clean: 2}

classes:
  - {name: seminar, viewers: 11, stage: {start: 8s, interval: 2s, stay: 5s..8s}}

checks:
  enforce: [{target: T1}, {target: T2}, {target: T5}, {target: T6}, {target: T9}, {target: T10}, {target: T18}]
  min_promotions: 10
  min_demotions: 10
