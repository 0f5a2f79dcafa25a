# A small class whose clocks drift. It has no strokes, because the board rightly grows with them.
seed: 1
cluster: {relays_per_region: 1}
links: {clean: 1, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 8
    media: {strokes: {rate: 0}}
    stage: {interval: 20s}
checks:
  enforce: [{target: T4}, {target: T7}, {target: T9}]
