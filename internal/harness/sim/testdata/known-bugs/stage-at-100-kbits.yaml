# The handshakes with the cores overflow a downlink of 100 kbit/s.
seed: 1
duration: 40s
cluster: {regions: [west], relays_per_region: 2}
link_classes:
  slow: {base: clean, down: {cap: 100000, queue: 400ms}}
links: {slow: 1}
classes: [{viewers: 4, stage: {start: 8s, interval: 8s, stay: 5s..6s}}]
checks: {enforce: [{target: T1}]}
