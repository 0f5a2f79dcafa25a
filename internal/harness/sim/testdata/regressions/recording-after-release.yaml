# A partition cuts off a recorder that has a speaker's audio from after the release, and lacks the release.
seed: 2090080
duration: 28s
cluster:
  regions: [west, east]
  floors: 1
  cores: 2
  shards: 1
  relays_per_region: 3
  round_trip: 70ms..100ms
  relays: {east: 5}
  workers_per_relay: 2
  recorders: 2
links: {clean: 1}
classes:
  - viewers: 5
    region: west
    media: {teacher_video: {layers: []}, strokes: {rate: 0}, audio: {bitrate: 64000, size_variation: 0.47, min_pause: 0s, max_pause: 0s}}
    stage: {interval: 1.231s, start: 4.19s, stay: 2.934s..5.868s, leave_share: 0.0, bursts: [{at: 3.871s, count: 12}, {at: 7.184s, count: 6}]}
    storms: [{at: 2.39s, over: 421ms, share: 0.3, hold: 106ms, taps: 5, tap_interval: 1ms..400ms}]
    link_changes: [{at: 7.651s, duration: 6.004s, who: {role: teacher}, competing_uploads: 2, both: {cap: 1748000}}]
    talk: {max_voices: 2, turn: 320ms}
    hand_audits: [25s]
faults:
  - {at: 6.843s, action: partition, target: {region: east, select: all}, direction: inbound, duration: 5.206s, optional: true}
  - {at: 4.22s, action: restart, target: {role: recorder}, duration: 2.335s, optional: true}
checks:
  enforce:
    - {target: safety}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
    - {target: T26, metrics: [recording_missing_audio, recording_missing_events]}
