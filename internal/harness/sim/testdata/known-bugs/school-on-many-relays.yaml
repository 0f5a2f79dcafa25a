# Fault: most students of a school are alone at their worker, so the relays do not find the shared line, and overfill it.
# Control: with one worker for each relay, the scenario passes.
seed: 1
duration: 24s
cluster: {regions: [west], floors: 1, cores: 1, relays_per_region: 4, workers_per_relay: 16}
link_classes: {school: {base: clean}}
links: {school: 1}
bottlenecks: [{name: school, links: [school], at: 7s, cap_per_student: 250000, queue: 100ms}]
classes: [{viewers: 50, joins: [{at: 1s, over: 2s, share: 1}], stage: {interval: 0s}}]
checks: {enforce: [{target: safety}, {target: T27}]}
