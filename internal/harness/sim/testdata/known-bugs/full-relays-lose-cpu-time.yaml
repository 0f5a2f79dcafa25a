# Two full relays lose 60% of their CPU time. Their admitted viewers lose audio. Each viewer stands for 40.
seed: 1
duration: 32s
cluster: {regions: [west], relays_per_region: 2, relay_slowdown: 40}
links: {clean: 6, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 150
    joins: [{at: 1s, over: 16s, share: 1}]
faults: [{at: 22s, action: slow_cpu, share: 0.6, duration: 10s, target: {role: relay, select: all}}]
checks:
  surges: [{name: overload, at: 1s, until: 32s, overload: true}]
  enforce: [{target: T21, metrics: [admitted_teacher_audio_on_time]}]
