# Students on clean links go on stage and leave it while every node stalls for 400 ms in each second.
seed: 1
duration: 26s
cluster: {regions: [west, east, north], round_trip: 40ms, floors: 3, cores: 3, relays_per_region: 2}
links: {clean: 1}
classes: [{viewers: 10, stage: {start: 4s, interval: 1500ms, stay: 3s..6s}}]
faults: [{at: 8s, action: stall, duration: 15s, stall: 400ms, period: 1s, target: {select: all}}]
checks: {enforce: [{target: T2, metrics: [teacher_video_frozen]}]}
