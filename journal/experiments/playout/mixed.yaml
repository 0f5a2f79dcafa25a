# The mix of scenarios/handoff.yaml with few viewers.
seed: 7000
duration: 50s
cluster: {relays_per_region: 2}
links: {clean: 2, fair: 1, poor: 1, bad: 2}
classes:
  - {name: churn, viewers: 16, stage: {start: 6s, interval: 1500ms, stay: 4s..7s, toggle_share: 0.1}}
  - {name: monologue, viewers: 16, stage: {start: 6s, interval: 1500ms, stay: 4s..7s}, media: {audio: {min_pause: 0s, max_pause: 0s}}}
checks:
  enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T4}, {target: T5}, {target: T6}, {target: T7},
            {target: T9}, {target: T10}, {target: T16}, {target: T18}]
