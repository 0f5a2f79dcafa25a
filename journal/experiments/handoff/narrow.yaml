seed: 1
duration: 50s
link_classes:
  b4: {base: bad, both: {cap: 450000}}
  b7: {base: bad, both: {cap: 700000}}
  p5: {base: poor, both: {cap: 500000}}
links: {clean: 2, b4: 1, b7: 1, p5: 1}
classes:
  - {name: churn-1, viewers: 10, stage: {start: 6s, interval: 1500ms, stay: 4s..7s}}
checks:
  enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T4}, {target: T5}, {target: T6}, {target: T7},
            {target: T9}, {target: T10}, {target: T16}, {target: T18}]
