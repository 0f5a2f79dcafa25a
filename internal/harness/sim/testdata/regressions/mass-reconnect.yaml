# Viewers lose their relay and their standby at once, and reconnect to two slow relays that serve another class.
# That equals 1,000 viewers for each worker. All must hear again, and get every event.
seed: 1
duration: 36s
cluster: {regions: [west], relays: {west: 4}, relay_slowdown: 50}
links: {clean: 6, fair: 1, poor: 1, bad: 1}
classes:
  - name: physics
    viewers: 40
    joins: [{at: 500ms, over: 11s, share: 1}]
  - name: algebra
    viewers: 5
    joins: [{at: 15s, over: 1s, share: 1}]
faults:
  - {at: 14s, action: add, target: {role: relay, region: west, count: 2}}
  - {at: 19s, action: kill, target: {names: [relay-1, relay-2]}}
checks:
  enforce:
    - {target: T14, metrics: [viewers_refused_audio, unaffected_teacher_audio_on_time]}
    - {target: convergence, metrics: [unconverged_voices, unconverged_events, unconverged_board, unconverged_stage, converged_video]}
