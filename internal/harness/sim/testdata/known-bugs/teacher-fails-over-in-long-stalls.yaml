# Every node stalls for 400 ms in each second, which is the longest stall that T29 names.
seed: 1
duration: 36s
cluster: {regions: [west, east, north], round_trip: 40ms, floors: 3, cores: 2, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 3
    data_saver_share: 1
    stage: {start: 4s, interval: 3s, stay: 5s..8s}
faults: [{at: 5s, action: stall, duration: 30s, stall: 400ms, period: 1s, target: {select: all}}]
checks: {enforce: [{target: T29, metrics: [repeated_teacher_failovers]}]}
