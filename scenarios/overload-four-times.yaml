# As overload.yaml, with four times the viewers that the relays can give video. Some may wait or be refused, and the others keep T1.
seed: 1
duration: 80s

cluster:
  regions: [west]
  relays_per_region: 2
  node_cpus: {relay: 1}
  cpus: 6
  relay_slowdown: 1

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 19000
    joins: [{at: 4s, over: 40s, share: 1}]
    leaves: [{at: 59s, over: 1s, share: 0.85}]
  - name: algebra
    viewers: 3000
    joins: [{at: 4s, over: 40s, share: 1}]
    leaves: [{at: 59s, over: 1s, share: 0.85}]
  - name: poetry
    viewers: 400
    joins: [{at: 1s, over: 2s, share: 1}]

checks:
  surges: [{name: overload, at: 4s, until: 60s, classes: [physics, algebra], overload: true}]
  enforce:
    - {target: T20}
    - {target: T21}
