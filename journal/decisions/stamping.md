# Stamping: the model against the code

[Epochs](epochs.md) replaced this design. Its code is at commit `278ff43`.

The model proved five rules, but the cores followed them with three exceptions, all there to keep a grant's stamp from rising
after its speaker had started. Seeded fault schedules found no violation. Each exception was a real hole, as was the timeout after
which a core stamps for an unreachable peer. The cases came from comparing the code with the model's rules. Each is now a case of
the model and a test in `internal/harness/classtest/stamping_test.go` that fails on the earlier code. All figures are simulated.

| Hole | Schedule | Fix |
|---|---|---|
| A grant's stamp was never raised | The teacher moves to a partitioned core, which forwards frames and later adopts the stamp | The speaker waits for the final stamp, so a grant is reported like any event |
| Rule 3 skipped events that the teacher had | The teacher gets the event from its standby, and returns to it | Every unconfirmed report is raised on arrival |
| Rule 4 was off while a peer had the teacher | The core with the frames restarts, and its peer's raised report is delayed | Always on |
| A stamp by the clock after 2 s | The core has the event, but reaches neither its peer nor floor control. Viewers saw a stamp 2.007 s after the final one | A lower bound |
| A confirmation overtakes the teacher's departure | 50 ms of uplink loss at the move; 2 of 160 swept timings, 0 after the fix | Raised after a gap in the teacher's datagrams, if a peer is missing or has the teacher. Narrowed, not closed; the model omits this guard |

A restarted core must also not stamp by its clock an event that its earlier process may have reported, as a mutation shows. That
uses the lower bound too, and has no test on the real code.

## Options

**Raise every confirmation to its arrival time.** In the model this keeps the marks even when a core misses the teacher's departure.
But a release's final stamp then falls a round trip after the stamp at which viewers stop the speaker, directly or through a stroke
just before it. In `internal/harness/sim/testdata/lesson.yaml`, 6 of 24 seeds had skipped speech between clean links, against 0. Rejected.
A confirmation that names the subscription's version would close the case without that cost. It needs a wire change and was not tried.

**The speaker waits for the final stamp.** Chosen. Longest time from the grant until the teacher hears the speaker, before and after:

| Scenario | Before | After |
|---|---|---|
| `lesson.yaml`, 24 seeds: clean; fair; poor; bad | 349; 749; 1,056; 877 ms | 392; 1,031; 808; 795 ms |
| `random-node-faults.yaml`, 16 seeds, clean | 355 ms | 797 ms |
| `floor-random.yaml`, 16 seeds: clean; bad | 351; 989 ms | over 1 s in 2 and 3 seeds, in one of which a speaker with a stay of 1 to 2 s was never heard |

Every enforced check passes in all of those seeds. Skipped speech between clean links under node faults, which is not enforced, rose
from 16 frames in 2 seeds to 35 in 4, with all the changes together.

The marks depend on the promise about stamps: if any core may stamp by its clock, the teacher can hand over a stamp after the final
one, and the large model finds an unmarked frame.

**Limits.** A teacher's reload onto a partitioned core, and a speaker on one (129 frames played after the release in 3 s), were
reproduced on the real code. The first conclusion was that closing them stops a partitioned core's media, and so breaks T12. That was wrong, see below.

## Leases

Five cases remained. All had one cause: a core forwarded frames because it had heard of no event, not because it knew that there was none.
T12 needs media without floor control only where the teacher is, and the teacher's client is the one party that sees every confirmation. So it
can vouch for a core. `docs/floor.md` has the rules. Each case is now a test in `internal/harness/classtest/lease_test.go`:

| Case | Before | Closed by |
|---|---|---|
| The teacher reloads onto a partitioned core | A frame 281 ms after the final stamp, without the mark | A new session's lease counts only after a barrier |
| A speaker on a partitioned core | Played until the partition ended | No proof, no forwarding |
| A core restarts from a peer that lacks the event | A frame 18 ms after the final stamp, without the mark | Registration is per process |
| A paused core misses the teacher's departure | A stamp 559 ms after the final one | The lease ends by the class clock |
| A speaker rejoins before the grant is final | 100 frames published | It repeats its `Accept` |

The confirmation used to be inferred from acknowledgements. It is now a field of the lease, which replaced the guard on gaps.

### Options for speakers when the teacher's core dies

| Option | Result in `random-node-faults.yaml`, 16 seeds |
|---|---|
| Hold frames until the teacher or a barrier arrives | Exact and simple. But 100 to 200 ms of speech were late on stage at each death, and seed 1 failed T1 (98.7% of the speakers' audio). Rejected |
| Forward for a fixed time, and promise only a bound | Not built: it keeps the wrong answer |
| Raise a release's final stamp by that time whenever a report is missing | Not built: with a core dead for good, every demotion would pay |
| **Share the lease, and confirm a release only when the peers have it or their share has ended** | No enforced check fails. Chosen |

Skipped speech between clean links there, which is not enforced, rose from a mean of 1.0 to 1.5 frames a result, because a release near a failover
is raised.

### What the model found

The model was rewritten for leases. Its first form passed 10 GB with two time steps. Merging steps that only enable others (heartbeats, the
lease's delivery, the raise) brought it to 0.1 to 2.8 million states a search. It then found three holes in the new code, each with a restart:

- The restarted core forwarded a speaker on its peers' heartbeats, and then gave a lower bound from before those frames, which a peer adopted and reported.
- It used a shared lease although its earlier process had reported the release. It now needs one barrier first.
- A peer adopted a stamp from the teacher that was before its own heartbeats, on which the restarted core had relied.

The large search then found one that stays. A core confirms a release that no peer has, restarts, and forwards the speaker on the peers' heartbeats. The teacher's
lease stops that on its own core only, and floor control on all. Closing it means that a restarted core forwards no speaker while there is no quorum and no teacher. It could
be narrowed by passing the lease's last release to every core, which was not built. The model's search excludes that restart, and a second search requires its counterexample.

A fifth counterexample was the model's fault: the new process read a heartbeat from before its start. The model has no barriers after the
commit, since those simply deliver the event, and no clock error.

### Grants

The teacher now confirms at once, not with its next acknowledgement. Longest time from the grant until the teacher hears the speaker:

| `lesson.yaml`, 24 seeds | Clean | Fair | Poor | Bad |
|---|---|---|---|---|
| Before | 414 | 967 | 813 | 1,051 ms |
| After | 383 | 956 | 767 | 619 ms |

The guess was that waiting for the answer caused the lossy tail. The worst case had a queue of 100 to 190 ms on a narrow downlink instead. The median of
357 ms on clean links is the stage's delay beside a lossy speaker (287 ms then) plus 70 ms for the second round, so the goal of 300 ms needs a shorter stage delay.

A floor failure between a grant's commit and its final stamp still delays the speaker by the outage. Starting at the provisional stamp would put frames
before the final one, which must be free to rise for the marks. Raising the final stamp until floor control returns would pass the check and change nothing for
the speaker, so it was not done.
