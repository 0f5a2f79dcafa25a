# Caps that fit only the teacher's audio. The joins are the hard part: each fills the link's queue.
seed: 1
duration: 25s
cluster: {relays_per_region: 1}
link_classes:
  audio-only: {down: {cap: 100000}}
links: {audio-only: 1}
classes:
  - {name: physics, viewers: 60, stage: {interval: 0s}}
checks:
  enforce: [{target: T1, links: [audio-only]}, {target: T10}]
  optional: [speaker_audio_on_time]
