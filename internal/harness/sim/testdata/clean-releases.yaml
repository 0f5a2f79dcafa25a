# Speakers change on clean links, without a fault.
seed: 1
duration: 30s
cluster: {regions: [west, east, north], floors: 3, cores: 3, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 10, stage: {start: 3s, interval: 1s, stay: 2s..4s}}]
checks: {enforce: [{target: safety}]}
