# 6,000 students join within two seconds, beside two classes that are in progress. Each relay has one CPU, and then 1,800 viewers.
seed: 1
duration: 40s

cluster:
  regions: [west]
  relays_per_region: 4
  node_cpus: {relay: 1}
  cpus: 8
  relay_slowdown: 1

classes:
  - name: physics
    viewers: 6000
    joins: [{at: 14s, over: 2s, share: 1}]
    stage: {start: 24s}
  - name: algebra
    viewers: 1000
  - name: poetry
    viewers: 200

checks:
  surges: [{name: flash crowd, at: 14s, until: 40s, classes: [physics]}]
  enforce:
    - {target: T20}
    - {target: convergence}
