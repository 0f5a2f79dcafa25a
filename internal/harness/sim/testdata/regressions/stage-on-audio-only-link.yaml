# On stage, a core sent a datagram for each frame and each acknowledgement, whose headers kept a downlink of 150 kbit/s full.
seed: 1
duration: 40s
cluster: {regions: [west], relays_per_region: 2}
link_classes:
  slow: {base: clean, down: {cap: 150000, queue: 400ms}}
links: {slow: 1}
classes: [{viewers: 4, stage: {start: 8s, interval: 6s, stay: 8s..9s}}]
checks: {enforce: [{target: safety}, {target: T1, metrics: [teacher_audio_on_time, stage_teacher_audio_on_time, narrow_speaker_audio_on_time]}]}
