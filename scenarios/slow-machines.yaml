# T29 (a): two relays at 80% of the viewers that they can give video lose 60% of their CPU time, and keep 99.5% of the teacher's audio.
# The quota makes the relays small, so that four CPUs can run it. Real processes need root.
seed: 1
duration: 50s

cluster:
  regions: [west]
  floors: 1
  cores: 1
  relays_per_region: 2
  node_cpus: {relay: 1}
  cpu_quota: {relay: 0.25}

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 760
    joins: [{at: 2s, over: 12s, share: 1}]
    stage: {start: 4s, interval: 3s, stay: 6s..9s}
  - name: poetry
    viewers: 40
    joins: [{at: 1s, over: 1s, share: 1}]
    stage: {interval: 0s}

faults:
  - {at: 20s, action: slow_cpu, share: 0.6, duration: 18s, target: {role: relay, select: all}}

checks:
  enforce: [{target: T1, metrics: [teacher_audio_on_time]}]
  limits: {teacher_audio_on_time: 99.5}
