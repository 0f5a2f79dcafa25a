# T27: 200 students of a school share a line with 250 kbit/s for each, which nobody has configured. A fifth of them have lossy
# Wi-Fi, and a tenth join while the line is full. The other 100 viewers have links of their own, and must notice nothing.
seed: 1
suite: {seeds: 6}
duration: 60s

cluster: {regions: [west], floors: 1, cores: 1, relays_per_region: 2}

link_classes:
  school: {base: clean}
  school-wifi: {base: fair, both: {cap: 20000000}}
links: {school: 16, school-wifi: 4, clean: 10}

bottlenecks:
  - {name: school, links: [school, school-wifi], at: 16s, cap_per_student: 250000, queue: 100ms}

classes:
  - name: physics
    viewers: 300
    joins:
      - {at: 1s, over: 5s, share: 0.9}
      - {at: 30s, over: 10s, share: 0.1}
    stage: {start: 4s, interval: 3s, stay: 6s..9s}

checks:
  enforce:
    - {target: T27}
    - {target: T10}
    - {target: T1, links: [clean]}
    - {target: T2, links: [clean]}
    - {target: T3, links: [clean]}
  min_promotions: 6
