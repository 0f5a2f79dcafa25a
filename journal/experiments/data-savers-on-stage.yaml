# Students without video, whose links are just wide, come on stage for the first time. Nothing has measured their capacity.
seed: 1
duration: 30s
cluster: {relays_per_region: 1}
link_classes:
  fair-1050: {base: fair, both: {cap: 1050000}}
  poor-1050: {base: poor, both: {cap: 1050000}}
  poor-1200: {base: poor, both: {cap: 1200000}}
  bad-1200: {base: bad, both: {cap: 1200000}}
  bad-700: {base: bad, both: {cap: 700000}}
links: {fair-1050: 1, poor-1050: 1, poor-1200: 1, bad-1200: 1, bad-700: 1}
classes:
  - {viewers: 10, data_saver_share: 1, stage: {start: 8s, interval: 1500ms, stay: 4s..7s}}
checks: {enforce: [{target: T1}, {target: T5}]}
