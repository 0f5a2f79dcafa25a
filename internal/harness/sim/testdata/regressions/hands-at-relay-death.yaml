# Hands that lossy viewers raised just after their relay's death waited until the relay counted as late.
seed: 1
duration: 15s
cluster: {regions: [west, east], round_trip: 20ms, floors: 1, shards: 1, relays: {west: 3, east: 1}}
link_classes:
  distant: {base: fair, both: {cap: 3000000, delay: 80ms, jitter: 5ms, loss: 0.1, burst_loss: 0}}
links: {distant: 1}
classes:
  - name: physics
    viewers: 16
    region: west
    viewer_regions: [east]
    joins: [{at: 500ms, over: 1s, share: 1}]
    stage: {interval: 0s}
    storms: [{at: 10s, over: 10ms, share: 1, hold: 2s}]
faults:
  - {at: 10s, action: kill, target: {role: relay, region: east}}
checks: {enforce: [{target: T8, metrics: [hand_answer_p99]}]}
