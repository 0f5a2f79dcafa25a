# A clean downlink falls to 400 kbit/s behind a queue of 2 s, which two more batches of video would fill.
seed: 1
duration: 30s
cluster: {regions: [west], relays_per_region: 1}
links: {clean: 1}
classes:
  - name: history
    viewers: 8
    stage: {interval: 0s, stay: 60s, leave_share: 0, bursts: [{at: 7s, count: 2}]}
    link_changes:
      - {at: 13s, duration: 9s, who: {role: viewers}, down: {cap: 400000, queue: 2s}}
checks:
  enforce: [{target: T1, metrics: [teacher_audio_on_time]}]
