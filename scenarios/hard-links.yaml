# Links that defeat a simple estimator: a cap that fits only the teacher's audio, policers, a queue of
# seconds, a cap that comes and goes, and a bulk download on the same link.
seed: 1
suite: {seeds: 12, viewers: 100}
duration: 45s

cluster: {relays_per_region: 1}

link_classes:
  audio-only: {down: {cap: 100000}}
  audio-only-lossy: {base: poor, down: {cap: 160000}}
  policed: {down: {cap: 800000, policer: true, queue: 100ms}}
  policed-lossy: {base: poor, down: {cap: 800000, policer: true, queue: 100ms}}
  deep-queue: {down: {cap: 800000, queue: 3s}}
  varying: {}
  shared: {down: {cap: 3000000}}
links: {audio-only: 1, audio-only-lossy: 1, policed: 1, policed-lossy: 1, deep-queue: 1, varying: 1, shared: 1}

classes:
  - name: physics
    viewers: 42
    stage: {interval: 0s}
    link_changes:
      - {at: 12s, over: 2s, duration: 10s, who: {links: [varying]}, down: {cap: 400000}}
      - {at: 10s, who: {links: [shared]}, competing_flows: 1}

checks:
  enforce: [{target: T1}, {target: T4}, {target: T10}]
  optional: [speaker_audio_on_time, narrow_speaker_audio_on_time]
