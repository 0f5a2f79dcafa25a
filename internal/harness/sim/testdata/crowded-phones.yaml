# Phones with bursts of loss, whose caps barely carry the teacher and three speakers.
seed: 1
duration: 25s
link_classes:
  crowded: {base: fair, both: {cap: 1100000, loss: 0, burst_loss: 0.12}}
links: {clean: 1, crowded: 2}
classes:
  - {name: physics, viewers: 24, stage: {start: 4s, interval: 4s, stay: 6s}}
checks:
  enforce: [{target: T2}, {target: T3}, {target: T10}]
