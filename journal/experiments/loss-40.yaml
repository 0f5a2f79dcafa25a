# T18's Goal at 40% independent loss.
seed: 1
duration: 40s
link_classes:
  loss-40: {base: bad, both: {loss: 0.4, burst_loss: 0}}
links: {loss-40: 1}
classes: [{viewers: 100}]
checks: {enforce: [{target: T18}]}
