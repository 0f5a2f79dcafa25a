# T29 (b): floor control's leader is left with about half of the CPU time that it needs. It hands over and stays a follower, so hands
# meet T8 from 10 s later. Real processes need root.
seed: 1
duration: 50s

cluster:
  regions: [west, east, north]
  round_trip: 40ms
  floors: 3
  cores: 3
  relays_per_region: 1

links: {clean: 1}

classes:
  - name: physics
    viewers: 300
    region: west
    joins: [{at: 1s, over: 4s, share: 1}]
    stage: {start: 4s, interval: 2s, stay: 5s..8s}
    storms:
      - {at: 20s, over: 8s, share: 1, hold: 1s}
      - {at: 31s, over: 12s, share: 1, hold: 1s}

faults:
  - {at: 10s, action: slow_cpu, share: 0.975, duration: 38s, target: {role: floor, select: leader}}

checks:
  enforce: [{target: T8}]
