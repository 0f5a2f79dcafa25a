# 1,002 nodes with a light audience, through the failure of a node of each role. The report shows what a
# node costs that carries little or no media. --relays-per-region 45 gives 300 nodes, and 12 gives 102.
seed: 1
duration: 50s

cluster:
  regions: [north, south, east, west, center, coast]
  floors: 6
  cores: 12
  gateways_per_region: 2
  relays_per_region: 162

links: {clean: 1}

classes:
  - name: physics
    viewers: 48
    region: north
    data_saver_share: 1
    joins: &joins [{at: 1s, over: 4s, share: 0.8}, {at: 8s, over: 36s, share: 0.2}]
    stage: &stage {start: 7s, interval: 3s, stay: 5s..8s}
    storms: [{at: 10s, over: 2s, share: 0.8, hold: 4s}]
  - {name: algebra, viewers: 24, region: coast, data_saver_share: 1, joins: *joins, stage: *stage}

faults:
  - {at: 14s, action: kill, target: {role: relay, select: busiest}}
  - {at: 20s, action: kill, target: {role: floor, select: leader}}
  - {at: 26s, action: kill, target: {name: gateway-1}}
  - {at: 32s, action: kill, target: {tier: hub, region: east}}
  - {at: 38s, action: kill, target: {role: core, serves: teacher}}

checks:
  enforce:
    - {target: T1}
    - {target: T4}
    - {target: T8}
    - {target: T9}
    - {target: T10}
    - {target: T11}
    - {target: T13}
    - {target: T15}
  min_promotions: 16
  min_demotions: 12
