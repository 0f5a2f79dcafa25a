# A teacher draws while the uplink falls to 120 kbit/s, which carries the audio and the strokes.
seed: 1
duration: 30s
cluster: {regions: [west, east], cores: 3, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 2
    stage: {interval: 0s}
    link_changes: [{at: 8s, who: {role: teacher}, both: {loss: 0}, up: {cap: 120000, queue: 200ms}}]
checks: {enforce: [{target: T1, metrics: [teacher_audio_on_time]}]}
