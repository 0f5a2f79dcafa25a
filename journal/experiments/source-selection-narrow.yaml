# The west, with the teacher and three speakers on narrow phones, is cut off from the other nodes.
seed: 1
duration: 26s
cluster: {regions: [west, east, north], floors: 5, cores: 3, relays_per_region: 1}
link_classes:
  phone: {base: bad, down: {cap: 600000}, up: {cap: 400000}}
links: {clean: 1, phone: 2}
classes:
  - {name: physics, viewers: 9, region: west, joins: [{at: 500ms, over: 1s, share: 1}], stage: {interval: 0s, stay: 60s, leave_share: 0, bursts: [{at: 5s, count: 3}]}}
faults:
  - {at: 14s, action: partition, duration: 6s, target: {region: west, select: all}}
