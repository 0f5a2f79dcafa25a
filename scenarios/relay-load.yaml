# One relay with the reference mix of links. docs/performance.md varies --viewers.
seed: 7
duration: 24s

cluster: {regions: [west], floors: 1, cores: 1, relays_per_region: 1, workers_per_relay: 1, node_cpus: {relay: 1}, cpus: 2}

classes:
  - name: lecture
    viewers: 1000
    joins: [{at: 1s, over: 8s, share: 1}]
    stage: {start: 4s, interval: 3s, stay: 6s..9s}
