# Relays near their capacity lost 60% of their CPU time, and up to a seventh of the audio (T29). Each viewer stands for 40.
seed: 1
duration: 24s
cluster: {regions: [west], relays_per_region: 2, relay_slowdown: 40}
links: {clean: 6, fair: 1, poor: 1, bad: 1}
classes: [{viewers: 96, joins: [{at: 1s, over: 6s, share: 1}]}]
faults: [{at: 12s, action: slow_cpu, share: 0.6, duration: 11s, target: {role: relay, select: all}}]
checks:
  enforce: [{target: T1, metrics: [teacher_audio_on_time]}]
  limits: {teacher_audio_on_time: 99.5}
