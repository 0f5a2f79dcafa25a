# Downlinks fall to 100 kbit/s behind a queue of 2 s, in which video that is already sent delays the audio.
seed: 1
duration: 18s
cluster: {regions: [west], relays_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 8
    joins: [{at: 500ms, over: 1s, share: 1}]
    stage: {interval: 0s, stay: 50s, leave_share: 0, bursts: [{at: 4s, count: 2}]}
    link_changes: [{at: 10s, over: 2s, who: {role: viewers}, both: {loss: 0}, down: {cap: 100000, queue: 2s}}]
checks: {enforce: [{target: T1, metrics: [teacher_audio_on_time]}]}
