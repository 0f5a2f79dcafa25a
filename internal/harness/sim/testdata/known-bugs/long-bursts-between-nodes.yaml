# The only relay's links to other nodes lose 39% in bursts of 609 ms. The checker excuses only the blackouts of access links.
seed: 72100107
duration: 60s
cluster: {regions: [west], floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults: [{at: 5s, action: impair, target: {role: relay, select: all}, link: {burst_loss: 0.39, burst_duration: 609ms}, duration: 50s}]
checks: {enforce: [{target: convergence, metrics: [unconverged_audio]}]}
