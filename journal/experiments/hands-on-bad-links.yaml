# Students on bad links raise their hands again and again, with floor nodes in six regions.
seed: 1
duration: 32s
cluster: {regions: [north, south, east, west, center, coast], floors: 6, cores: 3, relays_per_region: 1}
links: {bad: 1}
classes:
  - name: physics
    viewers: 40
    storms:
      - {at: 8s, over: 1s, share: 1, hold: 1s}
      - {at: 11s, over: 1s, share: 1, hold: 1s}
      - {at: 14s, over: 1s, share: 1, hold: 1s}
      - {at: 17s, over: 1s, share: 1, hold: 1s}
      - {at: 20s, over: 1s, share: 1, hold: 1s}
      - {at: 23s, over: 1s, share: 1, hold: 1s}
      - {at: 26s, over: 1s, share: 1, hold: 1s}
      - {at: 29s, over: 1s, share: 1, hold: 1s}
checks: {enforce: [{target: T8}]}
