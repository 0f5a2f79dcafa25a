# Every node is stopped with SIGTERM and started again, one after another. No teacher audio may be lost
# on a clean link.
seed: 1
suite: {seeds: 60, viewers: 90}
duration: 72s

cluster:
  regions: [west, east]
  floors: 3
  cores: 2
  relays_per_region: 3

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 600
    stage: {start: 6s, interval: 2s, stay: 4s..7s}

faults:
  - {at: 8s, action: drain, duration: 300ms, stagger: 4500ms, target: {select: all}}

checks:
  enforce:
    - {target: T1}
    - {target: T2}
    - {target: T9}
    - {target: T10}
  limits: {teacher_audio_on_time/clean: 100}
  min_promotions: 20
  min_demotions: 20
