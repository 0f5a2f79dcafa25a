# A speaker with a downlink of 100 kbit/s has dialed only the teacher's core, which dies.
seed: 1
duration: 24s
cluster: {regions: [west], cores: 3, relays_per_region: 2}
link_classes:
  slow: {base: clean, down: {cap: 100000, queue: 400ms}}
links: {slow: 1}
classes: [{viewers: 2, joins: [{at: 0s, over: 1s, share: 1}], stage: {interval: 0s, stay: 60s, leave_share: 0, bursts: [{at: 8s, count: 1}]}}]
faults: [{at: 14s, action: kill, target: {role: core, serves: teacher}}]
checks: {enforce: [{target: convergence}]}
