# The smallest lesson that has rows with and without a share.
seed: 1
duration: 8s
links: {clean: 1}
classes: [{viewers: 2, joins: [{at: 1s, share: 1}], stage: {interval: 0s}}]
checks: {enforce: [{target: T4, metrics: [audience_delay_p99]}, {target: T18}]}
