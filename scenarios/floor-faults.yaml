# Floor control fails in every way, one after another, while two classes draw, raise hands and change
# their stages. Five replicas, with no majority in one region.
seed: 1
suite: {seeds: 90, viewers: 48}
duration: 112s

cluster:
  regions: [west, east, north]
  floors: 5
  cores: 2
  relays_per_region: 2

links: {clean: 6, fair: 1, poor: 1, bad: 1}

classes:
  - name: physics
    viewers: 150
    # The late joiners' snapshots are audited against the acknowledged events.
    joins:
      - {at: 1s, over: 3s, share: 0.8}
      - {at: 6s, over: 95s, share: 0.2}
    stage: {start: 5s, interval: 1s, stay: 2s..4s, toggle_share: 0.2}
    storms:
      - {at: 7s, over: 2s, share: 0.6, hold: 3s}
      - {at: 50s, over: 2s, share: 0.6, hold: 3s}
      # Without a quorum, and across its return.
      - {at: 71s, over: 2s, share: 0.9, hold: 1s}
      - {at: 75s, over: 3s, share: 0.9, hold: 3s}
      - {at: 83s, over: 4s, share: 0.9, hold: 3s}
    stroke_bursts:
      - {at: 14s, count: 30}
  - name: algebra
    viewers: 50
    stage: {start: 5s, interval: 1500ms, stay: 3s..5s}

faults:
  # The leader, between the steps of a request.
  - {at: 8s, after: {request: stroke, phase: acknowledged, class: physics}, action: restart, disk: power_loss, duration: 1s, target: {role: floor, select: leader}}
  - {at: 14s, after: {request: invite, phase: sent, class: physics, delay: 30ms}, action: pause, duration: 2s, target: {role: floor, select: leader}}
  - {at: 20s, action: partition, direction: outbound, duration: 2s, target: {role: floor, select: leader}}
  - {at: 25s, action: partition, direction: inbound, duration: 2s, target: {role: floor, select: leader}}
  # Real processes share the machine's clock.
  - {at: 29s, action: clock_step, step: 30s, simulated_only: true, target: {role: floor, select: leader}}
  - {at: 30s, action: clock_step, step: -30s, simulated_only: true, target: {tier: primary_core}}
  # Disks.
  - {at: 32s, action: restart, disk: wiped, duration: 1s, target: {role: floor, select: leader}}
  - {at: 38s, action: restart, disk: torn_tail, duration: 1s, target: {role: floor, select: leader}}
  - {at: 44s, action: restart, disk: restored, copy_age: 20s, duration: 1s, target: {role: floor, select: leader}}
  - {at: 51s, action: restart, disk: corrupt, duration: 1s, target: {role: floor, select: leader}}
  - {at: 57s, action: slow_disk, latency: 300ms, duration: 3s, target: {role: floor, select: leader}}
  - {at: 63s, action: full_disk, duration: 3s, target: {role: floor, select: leader}}
  # No quorum: a majority pauses, and later every replica loses power.
  - {at: 71s, action: pause, duration: 6s, target: {role: floor, select: leader, count: 3}}
  - {at: 83s, action: restart, disk: power_loss, duration: 5s, target: {role: floor, select: all}}
  # The largest minority dies for good.
  - {at: 95s, action: kill, target: {role: floor, select: leader}}
  - {at: 100s, action: kill, target: {role: floor, select: leader}}

checks:
  enforce:
    - {target: T9}
    - {target: T10}
    - {target: T11}
    - {target: T12}
  min_promotions: 60
  min_demotions: 60
