# Stamping: the model against the code

The model proved five rules, but the cores followed them with three exceptions, all there to keep a grant's stamp from rising
after its speaker had started. Seeded fault schedules found no violation. Each exception was a real hole, as was the timeout after
which a core stamps for an unreachable peer. The cases came from comparing the code with the model's rules. Each is now a case of
the model and a test in `internal/classtest/stamping_test.go` that fails on the earlier code. All figures are simulated.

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
just before it. In `internal/sim/testdata/lesson.yaml`, 6 of 24 seeds had skipped speech between clean links, against 0. Rejected.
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
reproduced on the real code. Closing them means that a partitioned core stops its media. The restart from a peer's state is a
counterexample of the model only. `docs/floor.md` lists them.
