# A replacement core sends a relay a snapshot that is just ahead of the relay's other parent.
seed: 20002928
duration: 33s
cluster: {regions: [west], floors: 1, cores: 4, shards: 1, relays_per_region: 1, gateways_per_region: 2}
links: {clean: 1}
clocks: {max_drift_ppm: 200}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 60}}, stage: {interval: 0s}}]
faults:
  - {at: 11.952s, action: kill, target: {names: [core-1]}}
checks:
  enforce: [{target: convergence, metrics: [unconverged_board]}]
