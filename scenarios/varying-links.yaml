# A lesson of ten minutes on links that are less regular than the reference workload's, and change about every minute.
seed: 1
suite: {seeds: 12}
duration: 10m

cluster: {relays_per_region: 2}

links: {clean: 1, fair: 1, poor: 1, bad: 1}
link_variation: {interval: 20s..100s}

classes:
  - {name: physics, viewers: 36}

checks:
  enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T4}, {target: T5}, {target: T6}, {target: T7},
            {target: T9}, {target: T10}, {target: T16}, {target: T18}]
