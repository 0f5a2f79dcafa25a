# T18's lossy condition, with the reference round trips, jitter, caps and stage.
seed: 1
duration: 25s
cluster: {relays_per_region: 1}
link_classes:
  heavy: {base: bad, both: {loss: 0.4, burst_loss: 0}}
links: {heavy: 1}
classes: [{name: physics, viewers: 16}]
checks:
  enforce: [{target: T18, links: [heavy]}, {target: T1, metrics: [teacher_audio_on_time]}]
