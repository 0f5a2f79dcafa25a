# The gateway's packages

## Problem

`Gateway` had 207 methods in 66 files, and every one could touch every field. One mutex guarded the balancer, the join limiter and the numbering of sessions. A reader could not tell which state a handler used.

## Options

1. **Files only,** as before. Small files hid the large type.
2. **Five packages that each receive the whole gateway** through an interface. That moves the methods and keeps the coupling, because the interface would have had about 40 methods. Not built.
3. **Layers,** chosen. The call graph had no cycle once three things were below the features: the HTTP plumbing (`httpapi`, `readcache`), the other nodes (`fleet`) and floor control's classes (`store`). Each feature receives the concrete services that it uses, so the compiler enforces the order.

The review proposed six packages. Four more were needed to avoid cycles. Replays issue session tokens while joins depend on the timetable, which depends on the recordings, so `tokens` is apart from `join`. Deletions commit a milestone, and milestones read recordings, so `milestones` is apart from the timetable. Uploads (`materials`) share nothing with reports. The status reads from most features, while most features query nodes, so `cluster` is at the top and `fleet` at the bottom.

Routes, permissions and query parameters stay in package `gateway`. The write path, `ChangeRecord`, stays in `store`, beside the caches that it invalidates.

## Method and result

A throwaway program moved each declaration by a table, with type information, and exported what another package used. Only the structs and constructors were written by hand.

Methods of each package's main type (measured): gateway 15, cluster 21, fleet 18, join 17, materials 10, recordings 24, reports 35, store 27, timetable 32, removal 10, tokens 4, milestones 9.

The set of test names is the same before and after, and no assertion changed. Tests that need one package moved into it. Tests that go through HTTP or span packages stayed, and about 20 names are exported only for them. That is the main cost.

Three details differ without changing behavior. The join limiter has its own mutex. A session's number and its relays are no longer taken under one lock, which nothing relied on. `RestartTimeout` reads the operation's timeout from the request's context, because the table of timeouts stays with the routes.
