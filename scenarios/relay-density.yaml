# Relays at the density of peak-evening.yaml: two workers with 440 viewers each, about nine classes of uneven sizes, the standbys of
# another region, and child relays. It needs 16 CPUs. On five, add --relays-per-region 1 --viewers 1760, which leaves out the children.
seed: 7
duration: 32s

cluster: {regions: [west, east], floors: 1, cores: 2, relays_per_region: 3, workers_per_relay: 2}

classes:
  - {name: class-1, viewers: 1200, joins: &joins [{at: 1s, over: 10s, share: 1}]}
  - {name: class-2, viewers: 900, joins: *joins}
  - {name: class-3, viewers: 720, joins: *joins}
  - {name: class-4, viewers: 560, joins: *joins}
  - {name: class-5, viewers: 460, joins: *joins}
  - {name: class-6, viewers: 380, joins: *joins}
  - {name: class-7, viewers: 320, joins: *joins}
  - {name: class-8, viewers: 280, joins: *joins}
  - {name: class-9, viewers: 240, joins: *joins}
  - {name: class-10, viewers: 220, joins: *joins}
