# A core restarts twice, the second time during the handshakes of the teacher and the relays.
seed: 159
duration: 31s
cluster: {floors: 1, cores: 1, shards: 1, relays_per_region: 1}
links: {clean: 1}
classes: [{viewers: 1, media: {teacher_video: {layers: []}, strokes: {rate: 0}}, stage: {interval: 0s}}]
faults:
  - {at: 6.56s, action: restart, target: {role: core}, duration: 630ms, repeat: 2, interval: 666ms}
checks: {enforce: [{target: safety}, {target: T19}, {target: convergence}]}
