# A recorded class loses a recorder with its disk, the teacher's core, a relay, the teacher's page, floor control, and the region
# of the other recorder. The recording is then compared with what was published, frame by frame and event by event.
seed: 1
duration: 76s

cluster:
  regions: [west, east, north]
  floors: 3
  cores: 3
  relays_per_region: 3
  recorders: 2

links: {clean: 6, fair: 1, poor: 1}

classes:
  - name: physics
    viewers: 48
    region: north
    slide_interval: 9s
    stage: {start: 6s, interval: 3s, stay: 4s..8s}
    interruptions: [{at: 36s, action: restart, duration: 2s, who: {role: teacher}}]

faults:
  - {at: 11s, action: restart, duration: 5s, disk: wiped, target: {role: recorder, region: west}}
  - {at: 23s, action: restart, duration: 5s, target: {role: core, serves: teacher}}
  - {at: 31s, action: kill, target: {role: relay, select: busiest}}
  - {at: 44s, action: pause, duration: 6s, target: {role: floor, select: all}}
  - {at: 62s, action: kill, target: {region: east, select: all}}

checks:
  enforce:
    - {target: safety}
    - {target: T26}
  min_promotions: 10
  min_demotions: 8
