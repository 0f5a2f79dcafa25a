# Clean viewers return from an outage with new addresses. The limit allows each 70 ms of speech that the outage does not excuse,
# which is two mean round trips.
seed: 1
duration: 22s
cluster: {regions: [west], relays_per_region: 2}
links: {clean: 1}
classes:
  - viewers: 24
    stage: {interval: 0s}
    joins: [{at: 1s, over: 1s, share: 1}]
    interruptions: [{at: 10s, who: {role: viewers}, action: address_change, duration: 4s}]
checks:
  enforce: [{target: T1, metrics: [teacher_audio_on_time]}]
  limits: {teacher_audio_on_time: 99.56}
