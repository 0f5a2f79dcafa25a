seed: 1
duration: 50s
links: {clean: 1, fair: 1, poor: 1, bad: 1}
classes:
  - {name: churn-1, viewers: 16, stage: {start: 6s, interval: 1500ms, stay: 4s..7s}}
checks:
  enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T4}, {target: T5}, {target: T6}, {target: T7},
            {target: T9}, {target: T10}, {target: T16}, {target: T18}]
