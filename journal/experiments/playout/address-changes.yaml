# Clean speakers change their addresses.
seed: 1
duration: 30s
cluster: {relays_per_region: 2}
links: {clean: 1}
classes:
  - name: a
    viewers: 10
    stage: {start: 6s, interval: 1500ms, stay: 4s..7s}
    interruptions: [{at: 8s, over: 9s, who: {role: volunteers}, action: address_change}, {at: 17s, over: 9s, who: {role: volunteers}, action: address_change}]
