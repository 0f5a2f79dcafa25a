# Ordinary Wi-Fi: 1% loss in short bursts, and a little reordering. It has the limits of a clean link.
seed: 1
suite: {seeds: 16}
duration: 60s

cluster: {relays_per_region: 2}

link_classes:
  wifi: {up: &wifi {loss: 0, burst_loss: 0.01, burst_duration: 20ms, reorder: 0.01}, down: *wifi}
links: {clean: 1, wifi: 1}

classes:
  - name: physics
    viewers: 20
    stage: {start: 10s, interval: 2s, stay: 6s..9s}

checks:
  enforce: [{target: T1}, {target: T4}, {target: T5}, {target: T7}, {target: T18}]
