# Two recorders store 40 classes. The report's usage of the servers gives their cost.
duration: 60s

cluster: {regions: [west, east, north], cores: 9, relays_per_region: 2, recorders: 2}

links: {clean: 1}

classes:
  - {name: class-1, viewers: 6}
  - {name: class-2, viewers: 6}
  - {name: class-3, viewers: 6}
  - {name: class-4, viewers: 6}
  - {name: class-5, viewers: 6}
  - {name: class-6, viewers: 6}
  - {name: class-7, viewers: 6}
  - {name: class-8, viewers: 6}
  - {name: class-9, viewers: 6}
  - {name: class-10, viewers: 6}
  - {name: class-11, viewers: 6}
  - {name: class-12, viewers: 6}
  - {name: class-13, viewers: 6}
  - {name: class-14, viewers: 6}
  - {name: class-15, viewers: 6}
  - {name: class-16, viewers: 6}
  - {name: class-17, viewers: 6}
  - {name: class-18, viewers: 6}
  - {name: class-19, viewers: 6}
  - {name: class-20, viewers: 6}
  - {name: class-21, viewers: 6}
  - {name: class-22, viewers: 6}
  - {name: class-23, viewers: 6}
  - {name: class-24, viewers: 6}
  - {name: class-25, viewers: 6}
  - {name: class-26, viewers: 6}
  - {name: class-27, viewers: 6}
  - {name: class-28, viewers: 6}
  - {name: class-29, viewers: 6}
  - {name: class-30, viewers: 6}
  - {name: class-31, viewers: 6}
  - {name: class-32, viewers: 6}
  - {name: class-33, viewers: 6}
  - {name: class-34, viewers: 6}
  - {name: class-35, viewers: 6}
  - {name: class-36, viewers: 6}
  - {name: class-37, viewers: 6}
  - {name: class-38, viewers: 6}
  - {name: class-39, viewers: 6}
  - {name: class-40, viewers: 6}

checks:
  enforce:
    - {target: safety}
    - {target: T26}
