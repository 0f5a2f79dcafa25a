# The teacher's process pauses while cores are cut off. Seeds 6, 38 and 39 once gave a grant a final
# stamp that contradicted what clients had played.
duration: 30s
cluster: {relays_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 6
    joins: [{at: 500ms, over: 1s, share: 1}]
    stage: {start: 3s, interval: 1s, stay: 2s..3s}
    interruptions:
      - &p {at: 4s, over: 16s, action: pause, duration: 200ms..700ms}
      - *p
      - &t {at: 4s, over: 16s, action: pause, duration: 200ms..700ms, who: {role: teacher}}
      - *t
      - *t
random_faults: {start: 4s, end: 20s, gap: 1s..3s, choices: [{action: partition, cut: all, duration: 1s, target: {role: core}}]}
checks: {enforce: [{target: T9}, {target: T10}]}
