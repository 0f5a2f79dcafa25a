# The exam eve's lesson of ten hours with a few students, for the simulator. Its truncated clocks and sequence numbers wrap many
# times. Students join late, and a relay, the teacher's core and the floor leader restart in the last hour.
seed: 1
duration: 10h

cluster: {regions: [west], floors: 3, shards: 1, cores: 2, relays_per_region: 2}

links: {clean: 2, poor: 1}

classes:
  - name: physics
    viewers: 5
    data_saver_share: 0.6
    joins: [{at: 1s, over: 5s, share: 0.6}, {at: 9h, over: 30m, share: 0.4}]
    stage: {interval: 2m}
    slide_interval: 3m

faults:
  - {at: 9h40m, action: restart, duration: 5s, target: {role: relay, select: busiest}}
  - {at: 9h45m, action: restart, duration: 5s, target: {role: core, serves: teacher}}
  - {at: 9h50m, action: restart, duration: 5s, target: {role: floor, select: leader}}

checks:
  enforce: [{target: safety}, {target: T1}, {target: T2}, {target: T4}]
