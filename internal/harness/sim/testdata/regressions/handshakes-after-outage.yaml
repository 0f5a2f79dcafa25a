# An outage of the uplink ends on a narrow link, and all nine dials of the search are answered at once.
seed: 50001300
duration: 31s
cluster: {regions: [west, east, north], floors: 1, cores: 1, shards: 1, relays_per_region: 3}
links: {clean: 1}
classes:
  - viewers: 1
    media: {teacher_video: {layers: []}, strokes: {rate: 0}}
    stage: {interval: 0s}
    link_changes: [{at: 2.188s, duration: 5.734s, up: {outage: true}}, {at: 7.681s, duration: 5s, both: {cap: 197000, queue: 1.075s}}]
checks:
  enforce: [{target: T19, metrics: [path_recovery_violations]}]
