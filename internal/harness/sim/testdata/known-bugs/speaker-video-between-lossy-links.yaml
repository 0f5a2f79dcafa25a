# Between bad links just above 1 Mbit/s, under 90% of a speaker's pictures are on time.
seed: 1
duration: 30s
cluster: {regions: [west], floors: 1, shards: 1, relays_per_region: 2}
link_classes:
  barely-wide: {base: bad, both: {cap: 1050000}}
links: {barely-wide: 1}
classes:
  - viewers: 6
    joins: [{at: 0s, over: 1s, share: 1}]
    stage: {interval: 0s, stay: 26s, leave_share: 0, bursts: [{at: 4s, count: 4}]}
checks: {enforce: [{target: safety}, {target: T2}]}
