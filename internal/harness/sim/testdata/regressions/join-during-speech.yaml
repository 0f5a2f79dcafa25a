# Lossy viewers join while three voices speak. They were paced at 200 kbit/s for a second, and their events waited for the probe.
seed: 1
duration: 19s
cluster: {regions: [west], relays_per_region: 1}
link_classes:
  wide-poor: {base: poor, both: {cap: 2000000, delay: 60ms}}
links: {wide-poor: 1}
classes:
  - name: history
    viewers: 24
    joins: [{at: 1s, over: 1s, share: 0.3}, {at: 10s, over: 3s, share: 0.7}]
    stage: {interval: 0s, stay: 60s, leave_share: 0, bursts: [{at: 7s, count: 4}]}
checks:
  enforce: [{target: T1, metrics: [teacher_audio_on_time, speaker_audio_on_time]}]
