# Clean speakers change their addresses every few seconds, during handoffs.
seed: 1
suite: {seeds: 2}
duration: 30s
cluster: {relays_per_region: 1}
links: {clean: 1}
classes:
  - name: a
    viewers: 8
    stage: {start: 6s, interval: 1500ms, stay: 4s..6s}
    interruptions:
      - {at: 8s, over: 5s, who: {role: volunteers}, action: address_change}
      - {at: 15s, over: 5s, who: {role: volunteers}, action: address_change}
      - {at: 22s, over: 5s, who: {role: volunteers}, action: address_change}
checks:
  enforce: [{target: T5}, {target: T6}]
