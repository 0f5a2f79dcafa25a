# Equal to 800 simultaneous joins at one worker.
seed: 1
duration: 12s
cluster: {regions: [west], relays: {west: 1}, relay_slowdown: 40}
links: {clean: 1}
classes: [{viewers: 20, stage: {interval: 0s}, joins: [{at: 3s, over: 1ms, share: 1}]}]
checks: {enforce: [{target: T16, metrics: [join_p99]}]}
