# Two quizzes in one large class, each with 30,000 answers in 5 s. The first must meet the limit of T8. The floor
# leader is killed in the middle of the second. Some students tap a second option, and some answer after the
# close or with the revealed option.
seed: 1
suite: {seeds: 150, viewers: 300}
duration: 50s

cluster:
  regions: [west, east]
  floors: 3
  cores: 2
  relays_per_region: 4
  workers_per_relay: 2

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 30500
    data_saver_share: 1
    joins: [{at: 1s, over: 20s, share: 0.995}, {at: 24s, over: 2s, share: 0.005}]
    stage: {start: 23s, interval: 5s, stay: 3s..5s}
    quizzes:
      - at: 23s
        duration: 7s
        answers: {at: 24500ms, over: 5s, share: 0.99}
        second_tap_share: 0.05
        second_tap_after: 0s..500ms
        late_share: 0.01
      - at: 35s
        duration: 7s
        answers: {at: 36500ms, over: 5s, share: 0.99}
        second_tap_share: 0.05
        second_tap_after: 0s..500ms
        late_share: 0.01
  - name: algebra
    viewers: 200
    stage: {start: 20s, interval: 2s, stay: 3s..6s}

faults:
  - {at: 39s, action: kill, target: {role: floor, select: leader, class: physics}}

checks:
  enforce_by_class: true
  enforce:
    - {target: quiz}
    - {target: T1}
    - {target: T9}
    - {target: T10}
    - {target: T11}
  min_promotions: 8
