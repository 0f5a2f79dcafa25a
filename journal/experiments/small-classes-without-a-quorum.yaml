# Small classes on clean links lose a core and the quorum. Each relay is as busy as with 1,000 viewers.
seed: 1
duration: 40s
cluster: {regions: [north, south, east], floors: 3, cores: 3, relays_per_region: 3, relay_slowdown: 40}
links: {clean: 1}
classes:
  - {name: class-0, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-1, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-2, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-3, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-4, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-5, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-6, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-7, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-8, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-9, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-10, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-11, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-12, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-13, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
  - {name: class-14, viewers: 15, joins: [{at: 500ms, over: 14s, share: 1}], stage: {interval: 0s}}
faults:
  - {at: 24s, action: kill, target: {names: [core-3, floor-2, floor-3]}}
