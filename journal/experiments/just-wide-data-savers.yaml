# Students without video, on a link just above 1 Mbit/s, kept the delay of a narrow link for seconds on stage.
seed: 1
suite: {seeds: 12}
duration: 24s
cluster: {regions: [west], relays_per_region: 1}
link_classes:
  just-wide: {base: bad, both: {delay: 35ms, jitter: 10ms, loss: 0.34, burst_loss: 0, cap: 1025000, queue: 130ms}}
links: {just-wide: 1}
classes:
  - {viewers: 6, data_saver_share: 1, stage: {start: 8s, interval: 1500ms, stay: 4s..5s}}
checks:
  enforce: [{target: T5, metrics: [stage_audio_on_time]}]
