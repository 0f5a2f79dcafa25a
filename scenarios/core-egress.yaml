# The interfaces of all cores fall to 60% of what the teacher's core sends, so no other path helps. It runs only in the simulator.
seed: 1
duration: 46s

cluster: {regions: [north, south, east, west], round_trip: 46ms, floors: 3, cores: 3, relays_per_region: 4}
links: {clean: 1}

bottlenecks:
  - {name: core-1, node: core-1, includes_nodes: true, at: 10s, duration: 22s, cap: 10000000, queue: 100ms}
  - {name: core-2, node: core-2, includes_nodes: true, at: 10s, duration: 22s, cap: 10000000, queue: 100ms}
  - {name: core-3, node: core-3, includes_nodes: true, at: 10s, duration: 22s, cap: 10000000, queue: 100ms}

classes:
  - {name: physics, viewers: 64, joins: [{at: 1s, over: 3s, share: 1}]}

checks:
  enforce: [{target: safety}, {target: T1}, {target: T27}]
