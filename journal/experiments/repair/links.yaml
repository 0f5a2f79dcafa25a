# The four links on which the repair schemes and the estimators are compared.
seed: 1
duration: 30s
cluster: {relays_per_region: 1}
link_classes:
  independent: {base: bad, both: {loss: 0.3, burst_loss: 0, delay: 60ms, cap: 50000000}}
  bursts: {base: bad, both: {loss: 0, burst_loss: 0.3, delay: 60ms, cap: 50000000}}
  independent-capped: {base: bad, both: {loss: 0.3, burst_loss: 0, delay: 60ms, cap: 700000}}
  bursts-capped: {base: bad, both: {loss: 0, burst_loss: 0.3, delay: 60ms, cap: 700000}}
links: {independent: 1, bursts: 1, independent-capped: 1, bursts-capped: 1}
classes:
  - {name: physics, viewers: 32, joins: [{at: 1s, over: 1s, share: 1}], stage: {interval: 0s}}
