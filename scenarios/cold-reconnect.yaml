# 8,000 viewers lose their relay and their standby at once, while no gateway runs. They reconnect to the relays that
# serve the bystanders.
seed: 1
suite: {seeds: 240, viewers: 88}
duration: 42s

cluster:
  regions: [west, east]
  relays: {west: 5, east: 5}
  workers_per_relay: 6

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 8000
    viewer_regions: [west]
    joins: [{at: 1s, over: 19s, share: 1}]
    stage: {start: 16s, interval: 2s, stay: 4s..7s}
  - name: algebra
    viewers: 800
    region: east
    viewer_regions: [east]
    joins: [{at: 24s, over: 2s, share: 1}]
    stage: {start: 27s, interval: 2s, stay: 4s..7s}

faults:
  - {at: 21s, action: add, target: {role: relay, region: west, count: 4}}
  - {at: 21s, action: add, target: {role: relay, region: east, count: 4}}
  - {at: 27s, action: kill, target: {role: gateway, select: all}}
  # The only relays that ran while physics joined.
  - {at: 30s, action: kill, target: {names: [relay-1, relay-2]}}

checks:
  enforce:
    - {target: T9}
    - {target: T10}
    - {target: T14}
  min_promotions: 10
  min_demotions: 8
