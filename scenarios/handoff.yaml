# More than 500 handoffs in every link class: steady churn, rapid toggling, six at once, and monologues.
seed: 1
suite: {seeds: 52, viewers: 264}
duration: 50s

links: {clean: 3, fair: 1, poor: 1, bad: 1}

classes:
  - {name: churn-1, viewers: 48, stage: &churn {start: 6s, interval: 1500ms, stay: 4s..7s}}
  - {name: churn-2, viewers: 48, stage: *churn}
  - {name: churn-3, viewers: 48, stage: *churn}
  - {name: churn-4, viewers: 48, stage: *churn}
  - {name: toggle-1, viewers: 48, stage: &toggle {start: 6s, interval: 1500ms, stay: 3s..6s, toggle_share: 0.5}}
  - {name: toggle-2, viewers: 48, stage: *toggle}
  - name: six-at-once
    viewers: 48
    stage: {interval: 0s, stay: 5s..6s, bursts: [{at: 7s, count: 6}, {at: 20s, count: 6}, {at: 33s, count: 6}]}
  - {name: monologue-1, viewers: 48, stage: *churn, media: &monologue {audio: {min_pause: 0s, max_pause: 0s}}}
  - {name: monologue-2, viewers: 48, stage: *churn, media: *monologue}
  - name: address-changes
    viewers: 48
    stage: *churn
    interruptions: [{at: 8s, over: 35s, who: {role: volunteers}, action: address_change}]
  - name: demoted-senders
    viewers: 48
    stage: *churn
    interruptions: [{at: 8s, over: 35s, who: {role: volunteers}, action: forbidden_media, duration: 5s}]

checks:
  enforce: [{target: T1}, {target: T2}, {target: T3}, {target: T4}, {target: T5}, {target: T6}, {target: T7},
            {target: T9}, {target: T10}, {target: T16}, {target: T18}]
  min_promotions: 250
  min_demotions: 250
