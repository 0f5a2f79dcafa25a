# A third of all viewers lose their links for 4 s, and return at once with new addresses. The second outage, of 8 s, outlasts
# their connections. Each relay has one CPU and 1,800 viewers.
seed: 1
duration: 62s

cluster:
  regions: [west]
  relays_per_region: 4
  node_cpus: {relay: 1}
  cpus: 8
  relay_slowdown: 1

classes:
  - name: physics
    viewers: 6000
    joins: [{at: 1s, over: 12s, share: 1}]
    interruptions:
      - {at: 22s, who: {role: viewers, share: 0.4}, action: address_change, duration: 4s}
      - {at: 36s, who: {role: viewers, share: 0.4}, action: address_change, duration: 8s}
  - name: algebra
    viewers: 1000
  - name: poetry
    viewers: 200

checks:
  surges:
    - {name: short outage, at: 22s, until: 36s, classes: [physics]}
    - {name: long outage, at: 36s, until: 62s, classes: [physics]}
  enforce:
    - {target: T20}
    - {target: convergence}
