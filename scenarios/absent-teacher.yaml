# A core dies while a large class waits for its teacher, and there is no spare. Two running classes share the nine relays, which have
# one CPU for every 1,800 viewers. The waiting students must not dial, and the other classes must lose no audio.
seed: 1
duration: 85s

cluster: {regions: [west, east, north], floors: 1, cores: 3, relays_per_region: 3, workers_per_relay: 1, cpus: 9}

classes:
  - {name: waiting, viewers: 14400, start: 75s, joins: [{at: 1s, over: 28s, share: 1}], stage: {interval: 0s}}
  - {name: running, viewers: 1500, joins: [{at: 1s, over: 20s, share: 1}], stage: {interval: 0s}}
  - {name: seminar, viewers: 300, stage: {interval: 0s}}

faults:
  - {at: 35s, action: kill, target: {class: waiting, tier: second_core}}

suite: {seeds: 1, viewers: 1800}

checks:
  surges: [{name: absence, at: 35s, until: 85s, classes: [waiting]}]
  enforce:
    - {target: safety}
    - {target: T20}
    - {target: T16, metrics: [class_start_p99]}
