# Clean viewers whose links lose most packets for under a second, once.
seed: 1
duration: 60s
cluster: {relays_per_region: 1}
links: {clean: 1}
classes:
  - name: audience
    viewers: 20
    stage: {interval: 0s}
    link_changes: [{at: 20s, duration: 900ms, who: {role: viewers}, both: {loss: 0.7}}]
checks:
  enforce: [{target: T1}, {target: T4}]
