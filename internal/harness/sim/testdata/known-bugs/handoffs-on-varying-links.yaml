# On bad links whose loss and cap change, over 5% of the handoffs have a gap in the teacher's voice, and speakers miss T2 and T5.
seed: 1
duration: 60s
cluster: {regions: [west], floors: 1, shards: 1, relays_per_region: 2}
links: {bad: 1}
link_variation: {interval: 10s..30s}
classes: [{viewers: 6, stage: {interval: 2s, stay: 4s..7s}}]
checks: {enforce: [{target: T6, metrics: [handoffs_without_gap]}, {target: T2}, {target: T5}]}
