# Measures T14's time, which is the row hearing_again_p99 on clean links. 4,000 viewers lose both of their relays, and reconnect
# to two others with one CPU each.
seed: 1
duration: 36s

cluster:
  regions: [west]
  relays_per_region: 4
  node_cpus: {relay: 1}
  cpus: 8
  relay_slowdown: 1

classes:
  - name: physics
    viewers: 4000
    joins: [{at: 1s, over: 10s, share: 1}]
  - name: algebra
    viewers: 400
    joins: [{at: 16s, over: 2s, share: 1}]
    stage: {start: 19s}

faults:
  - {at: 13s, action: add, target: {role: relay, count: 2}}
  - {at: 23s, action: kill, target: {names: [relay-1, relay-2]}}

checks:
  surges: [{name: reconnect, at: 23s, until: 36s, classes: [physics]}]
  enforce:
    - {target: T14, metrics: [viewers_refused_audio, unaffected_teacher_audio_on_time]}
    - {target: T20, metrics: [handshakes_per_viewer]}
