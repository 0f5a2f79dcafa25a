# Two relays of one CPU each get three times the viewers that they can give video. From 4 s after the last arrival all of them
# must hear the teacher. At 60 s, four fifths leave.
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
    viewers: 14000
    joins: [{at: 4s, over: 40s, share: 1}]
    leaves: [{at: 59s, over: 1s, share: 0.8}]
  - name: algebra
    viewers: 2400
    joins: [{at: 4s, over: 40s, share: 1}]
    leaves: [{at: 59s, over: 1s, share: 0.8}]
  - name: poetry
    viewers: 400
    joins: [{at: 1s, over: 2s, share: 1}]

checks:
  surges: [{name: overload, at: 4s, until: 60s, classes: [physics, algebra], overload: true, served_from: 48s}]
  enforce:
    - {target: T20}
    - {target: T21}
