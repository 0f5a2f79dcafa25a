# A speaker's narrow, bursty uplink has long blackouts with one opening of 60 ms, which the copies of an overdue frame miss.
# The voice has no low layer, whose smaller copies would fit the opening.
seed: 1
duration: 22s
cluster: {regions: [west], relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 3
    joins: [{at: 0s, over: 1s, share: 1}]
    media: {audio: {low_bitrate: 0}, teacher_video: {layers: [{bitrate: 150000, frame_rate: 15}]}}
    stage: {interval: 0s, stay: 60s, leave_share: 0, bursts: [{at: 5s, count: 1}]}
    link_changes:
      - {at: 1s, who: {role: volunteers}, both: {delay: 35ms, loss: 0, burst_loss: 0.28, burst_duration: 80ms, cap: 434000}}
      - {at: 9000ms, duration: 300ms, who: {role: volunteers}, up: {outage: true}}
      - {at: 9360ms, duration: 400ms, who: {role: volunteers}, up: {outage: true}}
      - {at: 12013ms, duration: 300ms, who: {role: volunteers}, up: {outage: true}}
      - {at: 12373ms, duration: 400ms, who: {role: volunteers}, up: {outage: true}}
      - {at: 15027ms, duration: 300ms, who: {role: volunteers}, up: {outage: true}}
      - {at: 15387ms, duration: 400ms, who: {role: volunteers}, up: {outage: true}}
      - {at: 18007ms, duration: 300ms, who: {role: volunteers}, up: {outage: true}}
      - {at: 18367ms, duration: 400ms, who: {role: volunteers}, up: {outage: true}}
checks: {enforce: [{target: T7, metrics: [voice_drift_p99]}]}
