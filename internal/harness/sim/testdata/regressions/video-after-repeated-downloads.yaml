# Each download behind a deep queue counted as a failed trial of the viewer's video, which then stayed off for up to 96 s.
seed: 1
duration: 48s
cluster: {regions: [west], floors: 1, shards: 1, relays_per_region: 2}
link_classes:
  home: {base: clean, down: {cap: 3000000, queue: 1200ms}}
links: {home: 1}
classes:
  - viewers: 4
    joins: [{at: 0s, over: 1s, share: 1}]
    stage: {interval: 0s}
    link_changes:
      - {at: 4s, duration: 9s, who: {role: viewers}, competing_flows: 4}
      - {at: 16s, duration: 6s, who: {role: viewers}, competing_flows: 4}
      - {at: 32s, duration: 6s, who: {role: viewers}, competing_flows: 4}
checks: {enforce: [{target: safety}, {target: convergence}]}
