# A teacher draws while the uplink falls to 100 kbit/s behind a queue of 600 ms.
seed: 1
duration: 30s
cluster: {regions: [west, east], cores: 3, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 2
    stage: {interval: 0s}
    link_changes: [{at: 8s, who: {role: teacher}, both: {loss: 0}, up: {cap: 100000, queue: 600ms}}]
checks: {enforce: [{target: T1, metrics: [teacher_audio_on_time]}]}
