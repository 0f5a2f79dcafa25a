# A speaker's uplink falls to 100 kbit/s, which the headers for three cores fill.
seed: 1
duration: 28s
cluster: {regions: [west, east], cores: 3, relays_per_region: 1}
links: {clean: 1}
classes:
  - viewers: 6
    stage: {interval: 0s, stay: 50s, leave_share: 0, bursts: [{at: 7s, count: 1}]}
    link_changes: [{at: 8s, who: {role: volunteers}, up: {cap: 100000, queue: 200ms}}]
checks: {enforce: [{target: T1, metrics: [narrow_speaker_audio_on_time]}]}
