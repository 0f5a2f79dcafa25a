# Phones on narrow, bursty links with deep queues and some reordering, on and off the stage for a whole lesson.
seed: 7
duration: 5m
cluster: {relays_per_region: 1}
link_classes:
  narrow: {base: bad, both: {delay: 80ms, jitter: 30ms, reorder: 0.03, loss: 0, burst_loss: 0.38, cap: 700000, queue: 400ms}}
links: {narrow: 1}
classes:
  - {name: physics, viewers: 6, media: {strokes: {rate: 5}}}
checks:
  enforce: [{target: T2}]
