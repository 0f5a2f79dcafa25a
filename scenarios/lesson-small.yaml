# The lesson at a size that runs on two busy cores. It enforces only what does not depend on timing.
seed: 1
duration: 20s

cluster:
  regions: [west, east]
  floors: 3
  cores: 2
  relays_per_region: 3

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 18
    joins:
      - {at: 500ms, over: 2s, share: 16}
      - {at: 8s, over: 2s, share: 2}
    stage: {start: 5s, interval: 1500ms, stay: 2s..3s, toggle_share: 0.3}
  - name: algebra
    viewers: 6
    joins:
      - {at: 500ms, over: 1s, share: 1}
    stage: {start: 5s, interval: 3s, stay: 2s..3s}

checks:
  enforce:
    - {target: T9}
    - {target: T10}
  min_promotions: 3
  min_demotions: 3
