# Every change of a link and every interruption of a client. Events must keep their order and content.
seed: 1
duration: 30s
cluster: {relays_per_region: 3}
link_classes:
  audio-only: {down: {cap: 150000}}
  policed: {base: fair, both: {cap: 1500000, policer: true, duplicate: 0.02, mtu: 1280}}
links: {clean: 8, audio-only: 1, policed: 1}
classes:
  - name: physics
    viewers: 20
    joins: [{at: 500ms, over: 1s, share: 1}]
    stage: {start: 4s, interval: 3s, stay: 3s..4s}
    storms:
      - {at: 5s, over: 1s, share: 0.8, hold: 4s, taps: 3, tap_interval: 20ms..200ms, withdraw_share: 0.3, withdraw_after: 0s..300ms}
    hand_audits: [28s]
    link_changes:
      - {at: 3s, duration: 8s, who: {role: viewers, links: [clean], share: 0.3}, down: {cap: 400000, queue: 1s}}
      - {at: 12s, duration: 10s, who: {links: [clean], share: 0.1}, both: {cap: 3000000}, competing_flows: 1}
    interruptions:
      - {at: 3s, over: 4s, action: address_change, duration: 0s..100ms, who: {share: 0.5}}
      - {at: 8s, action: forbidden_requests, who: {share: 0.1}}
      - {at: 9s, action: forbidden_media, duration: 3s, who: {role: viewers, share: 0.1}}
      - {at: 12s, action: pause, duration: 2s, who: {role: viewers, share: 0.1}}
      - {at: 14s, action: restart, duration: 1s, who: {role: teacher}}
      - {at: 17s, over: 2s, action: rejoin, duration: 500ms, who: {role: viewers, share: 0.1}}
      - {at: 20s, action: second_device, who: {role: viewers, share: 0.1}}
      - {at: 22s, action: restart, duration: 200ms, who: {role: volunteers, share: 0.5}}
      - {at: 24s, action: silent_leave, who: {role: viewers, share: 0.1}}
checks:
  enforce:
    - {target: T9}
    - {target: T10}
  min_promotions: 5
