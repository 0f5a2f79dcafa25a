# T30: each teacher has a home link with 2% loss and another cap upward. Clean viewers must play 99% of the frames in every class.
seed: 1
suite: {seeds: 9}
duration: 50s

cluster: {regions: [west], floors: 1, cores: 3, relays_per_region: 2}
links: {clean: 1}

classes:
  - name: up-0500
    viewers: 12
    stage: &stage {start: 6s, interval: 3s, stay: 6s..9s}
    link_changes: [{who: {role: teacher}, both: &home {delay: 20ms, loss: 0.02}, up: {cap: 500000, queue: 300ms}}]
  - name: up-0700
    viewers: 12
    stage: *stage
    link_changes: [{who: {role: teacher}, both: *home, up: {cap: 700000, queue: 300ms}}]
  - name: up-1000
    viewers: 12
    stage: *stage
    link_changes: [{who: {role: teacher}, both: *home, up: {cap: 1000000, queue: 300ms}}]
  - name: up-1300
    viewers: 12
    stage: *stage
    link_changes: [{who: {role: teacher}, both: *home, up: {cap: 1300000, queue: 300ms}}]
  - name: up-1600
    viewers: 12
    stage: *stage
    link_changes: [{who: {role: teacher}, both: *home, up: {cap: 1600000, queue: 300ms}}]
  - name: up-2000
    viewers: 12
    stage: *stage
    link_changes: [{who: {role: teacher}, both: *home, up: {cap: 2000000, queue: 300ms}}]
  - name: up-2500
    viewers: 12
    stage: *stage
    link_changes: [{who: {role: teacher}, both: *home, up: {cap: 2500000, queue: 300ms}}]
  - name: up-3000
    viewers: 12
    stage: *stage
    link_changes: [{who: {role: teacher}, both: *home, up: {cap: 3000000, queue: 300ms}}]

checks:
  enforce:
    - {target: T1, metrics: [teacher_audio_on_time]}
    - {target: T2, metrics: [teacher_video_on_time, teacher_video_frozen]}
  enforce_by_class: true
  limits: {teacher_video_on_time: 99}
