# A class of phones at 5 to 40% loss, with the reference workload's stage changes and strokes.
seed: 1
suite: {seeds: 1300, viewers: 50}
duration: 51s

links: {clean: 1, fair: 3, poor: 3, bad: 3}

classes:
  - name: chemistry
    viewers: 400
    joins:
      - {at: 1s, over: 5s, share: 0.9}
      - {at: 15s, over: 15s, share: 0.1}

checks:
  enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T4}, {target: T5}, {target: T6}, {target: T7},
            {target: T9}, {target: T10}, {target: T16}, {target: T18}]
  min_promotions: 6
  min_demotions: 6
