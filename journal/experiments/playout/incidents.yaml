# Clean viewers, most of them on the data saver, on hosts that stall and links that lose packets now and then.
seed: 1
duration: 60s
cluster: {relays_per_region: 3}
links: {clean: 1}
classes:
  - name: audience
    viewers: 20
    data_saver_share: 0.8
    stage: {interval: 8s}
    link_changes:
      - {at: 18s, over: 2s, duration: 4s, who: {role: viewers}, both: {loss: 0.3, jitter: 60ms}}
      - {at: 40s, over: 2s, duration: 3s, who: {role: viewers}, down: {loss: 0.3}}
    interruptions:
      - {at: 8s, over: 20s, action: pause, duration: 50ms..200ms, who: {role: viewers}}
      - {at: 29s, over: 20s, action: pause, duration: 50ms..200ms, who: {role: viewers}}
random_faults:
  start: 8s
  end: 48s
  gap: 200ms..1s
  choices:
    - {action: pause, duration: 50ms..200ms, target: {role: relay}}
    - {action: pause, duration: 50ms..200ms, target: {role: core}}
    - {action: impair, duration: 200ms..800ms, target: {role: relay}, link: {loss: 0.3, delay: 80ms}}
