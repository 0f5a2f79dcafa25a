# Members come and go through a restart of the floor leader, while relays move viewers at random.
seed: 1
duration: 24s
cluster: {churn_members: true, relays_per_region: 3}
links: {clean: 1}
classes:
  - {name: physics, viewers: 8, joins: [{at: 1s, over: 1s, share: 1}], stage: {start: 20s}}
faults:
  - {at: 14s, action: restart, duration: 2s, target: {role: floor, select: leader}}
checks:
  enforce: [{target: T1}]
  limits: {teacher_audio_on_time/clean: 100}
  surges: [{name: moves, at: 7s, until: 13s}]
