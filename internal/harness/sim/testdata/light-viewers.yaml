# Half of the viewers are light. All raise a hand, and then the busiest relay dies.
seed: 1
duration: 12s
cluster: {regions: [west], relays_per_region: 2}
links: {clean: 1}
classes:
  - name: physics
    viewers: 200
    joins: [{at: 1s, over: 2s, share: 1}]
    stage: {start: 5s, interval: 2s, stay: 3s}
    storms: [{at: 4s, over: 1s, share: 1}]
faults: [{at: 7s, action: kill, target: {role: relay, select: busiest}}]
checks:
  enforce:
    - {target: T1, metrics: [teacher_audio_on_time, speaker_audio_on_time]}
    - {target: T8}
    - {target: T13}
