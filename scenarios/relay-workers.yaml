# 8,000 viewers of the reference mix on one relay with four CPUs. For another number of workers, set
# workers_per_relay and node_cpus to it, and cpus to one more, which leaves a CPU for the other roles.
seed: 7
suite: {seeds: 30, viewers: 180}
duration: 36s

cluster: {regions: [west], floors: 1, cores: 1, relays_per_region: 1, workers_per_relay: 4, node_cpus: {relay: 4}, cpus: 5}

classes:
  - name: lecture
    viewers: 8000
    joins: [{at: 1s, over: 16s, share: 1}]
    stage: {start: 4s, interval: 3s, stay: 6s..9s}

checks:
  enforce:
    - {target: T1, metrics: [teacher_audio_on_time, viewers_on_time, corrupt_frames]}
    - {target: T2, metrics: [teacher_video_frozen, teacher_video_on_time, broken_references]}
    - {target: T3}
    - {target: T4}
    - {target: T16}
    - {target: T18}
