seed: 1
duration: 70s
links: {clean: 1}
classes: [{viewers: 30}]
checks: {enforce: [{target: T1}]}
