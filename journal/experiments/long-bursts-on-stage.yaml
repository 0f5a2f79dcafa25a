# Bursts of twice the reference length, with changes of address on stage.
seed: 1
duration: 40s
cluster: {regions: [west, east], round_trip: 40ms, floors: 1, shards: 1, cores: 2, relays_per_region: 1}
link_classes:
  b1: {base: bad, both: {cap: 600000, loss: 0, burst_loss: 0.38, burst_duration: 150ms}}
  b2: {base: bad, both: {cap: 1200000, loss: 0, burst_loss: 0.38, burst_duration: 150ms}}
  b3: {base: bad, both: {cap: 2400000, loss: 0, burst_loss: 0.38, burst_duration: 150ms}}
links: {b1: 2, b2: 2, b3: 2, clean: 2}
classes:
  - {name: m, viewers: 8, stage: {start: 5s, interval: 1500ms, stay: 4s..7s}, interruptions: [{at: 8s, over: 30s, who: {role: volunteers}, action: address_change}]}
checks: {enforce: [{target: T1}, {target: T5}, {target: T6}]}
