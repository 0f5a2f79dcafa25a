# A stage that is always full, with a small audience. It is the cheapest suite with enough frames for every pair of
# link classes in T5.
seed: 1
suite: {seeds: 160}
duration: 120s

cluster: {relays_per_region: 2}

links: {clean: 1, fair: 2, poor: 2, bad: 2}

classes:
  - name: seminar
    viewers: 28
    stage: {start: 7s, interval: 1400ms, stay: 6s..9s}

checks:
  enforce: [{target: safety}, {target: T1}, {target: T5}, {target: T6}, {target: T7}]
  min_promotions: 50
  min_demotions: 50
