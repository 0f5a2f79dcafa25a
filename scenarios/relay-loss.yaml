# The only relay of the west, which holds 8,000 viewers, dies silently. Then the sibling that gained most does.
seed: 1
suite: {seeds: 52, viewers: 99}
duration: 52s

cluster:
  regions: [west, east, north]
  cores: 3
  relays: {west: 1, east: 3, north: 3}
  workers_per_relay: 6

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 8000
    viewer_regions: [west]
    joins: &joins [{at: 1s, over: 20s, share: 1}]
    stage: &stage {start: 16s, interval: 2s, stay: 4s..7s}
  - name: algebra
    viewers: 800
    region: east
    viewer_regions: [east, north]
    joins: *joins
    stage: *stage

faults:
  - {at: 26s, action: kill, target: {role: relay, region: west}}
  - {at: 40s, action: kill, target: {role: relay, select: gained_most}}

checks:
  enforce:
    - {target: T9}
    - {target: T10}
    - {target: T13}
  min_promotions: 15
  min_demotions: 15
