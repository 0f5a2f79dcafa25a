# One lesson on the reference workload: three uneven classes, 2,000 viewers, two regions.
seed: 1
suite: {seeds: 580, viewers: 108}
duration: 40s

cluster:
  regions: [west, east]
  floors: 3
  cores: 2
  relays_per_region: 4
  workers_per_relay: 2

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 1400
    joins:
      - {at: 1s, over: 5s, share: 0.95}
      - {at: 15s, over: 15s, share: 0.05}
    stage: {start: 7s, interval: 1500ms, stay: 4s..7s}
    storms:
      - {at: 20s, over: 2s, share: 0.4, hold: 6s}
  - name: algebra
    viewers: 450
    stage: {start: 7s, interval: 1800ms, stay: 3s..6s, toggle_share: 0.3}
    stroke_bursts:
      - {at: 18s, count: 30}
    leaves:
      - {at: 25s, over: 10s, share: 0.05}
  - name: biology
    viewers: 150
    # A monologue, during which seven students are invited at once to the six slots.
    media:
      audio: {min_pause: 0s, max_pause: 0s}
    stage:
      start: 19s
      interval: 2s
      stay: 6s..8s
      bursts:
        - {at: 9s, count: 7}

checks:
  enforce:
    - {target: T1}
    - {target: T2}
    - {target: T3}
    - {target: T4}
    - {target: T5}
    - {target: T6}
    - {target: T7}
    - {target: T8}
    - {target: T9}
    - {target: T10}
    - {target: T16}
    - {target: T18}
  min_promotions: 30
  min_demotions: 30
