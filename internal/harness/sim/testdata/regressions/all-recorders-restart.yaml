# The open segments come from the journals, and the audio from the time without a recorder from the cores.
seed: 1
duration: 50s
cluster: {regions: [west, east, north], floors: 3, cores: 3, relays_per_region: 2, recorders: 2}
links: {clean: 1}
classes: [{viewers: 6, region: north, stage: {interval: 0s}}]
faults: [{at: 20s, action: restart, duration: 1s, target: {role: recorder, select: all}}]
checks: {enforce: [{target: safety}, {target: T26}]}
