# The workload of `make bench-peers`: one 1 Mbit/s video and one voice, without loss or delay. The other
# servers get the same frames and the same number of CPUs. The search starts at this audience.
seed: 1
duration: 24s

cluster: {regions: [west], floors: 1, cores: 1, relays_per_region: 1, workers_per_relay: 1, cpus: 1}

link_classes:
  ideal:
    both: {delay: 0s, jitter: 0s, loss: 0, cap: 100000000}
links: {ideal: 1}

classes:
  - name: lecture
    viewers: 2800
    small_screen_share: 0
    joins: [{at: 1s, over: 10s, share: 1}]
    stage: {interval: 0s}
    media:
      teacher_video:
        layers: [{bitrate: 1000000, frame_rate: 30}]
      strokes: {rate: 0}

# Delivery is judged in the 10 s after this pause, which no media passes through. Like the other servers,
# the stream is thus judged from 2 s after the last join.
faults:
  - {at: 13s, action: pause, duration: 1ms, target: {role: gateway}}
