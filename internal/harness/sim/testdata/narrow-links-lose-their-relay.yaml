# Viewers on narrow, lossy links lose their relay while students speak. Clean viewers of that relay have the same standby.
seed: 1
duration: 19s
cluster: {regions: [west, east], floors: 1, shards: 1, relays_per_region: 1}
link_classes:
  narrow: {base: poor, both: {cap: 560000, delay: 80ms, loss: 0.25, burst_loss: 0}}
links: {clean: 2, narrow: 1}
classes:
  - {name: physics, viewers: 18, region: west, viewer_regions: [east], stage: {start: 6s, interval: 1500ms, stay: 6s..7s}}
faults:
  - {at: 12s, action: kill, target: {role: relay, region: east}}
checks: {enforce: [{target: T15, metrics: [failure_narrow_speaker_audio_on_time]}]}
