# A viewer's relay and the standby that it is dialing restart during the handshake.
seed: 292
duration: 20s
cluster: {regions: [west, east, north], floors: 3, cores: 3, shards: 1, relays_per_region: 3}
links: {clean: 1}
classes:
  - viewers: 3
    region: east
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    joins: [{at: 0s, share: 1.0}]
  - viewers: 1
    region: west
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
faults:
  - {at: 1.635s, action: restart, target: {names: [relay-2, relay-3]}, duration: 121ms, repeat: 3, interval: 195ms}
checks: {enforce: [{target: safety}, {target: T19}, {target: convergence}]}
