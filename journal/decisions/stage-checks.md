# Due times, recovering frames and verdicts on suites

**Problem.** The checker excused a frame that had fewer than three delivery opportunities on either link, independent loss included. A player that
discarded late speech thus passed, and one that waited for it failed: of 4,555 speech frames lost in 1,720 simulated handoffs, only 2 could not have
arrived within 1 s. Small rows also failed by chance. In 64 seeds of a small stage, 32 failed T5, and the median failed row was 4 s of one pair of links.
Any generator lag over 100 ms voided a run, so all eight runs of the peak evening were void.

[docs/targets.md](../../docs/targets.md) has the rules. This entry has the choices that the targets' wording left open.

## What two players scored

Simulated, `sim scenarios/stage.yaml`: 160 seeds with the player that skips late speech (e7b3593), in which no row was insufficient, and 24 other seeds
with the first one that waits (eeae890).

| Row, at a bad listener | Skipping | Waiting | Limit |
|---|---|---|---|
| `teacher_audio_on_time` | 99.63% | 99.97% | 99.9% |
| `stage_teacher_audio_on_time` | 98.78% | 99.97% | 99.9% |
| `handoffs_without_skip` | 58.8% | 95.7% | 99% |
| `stage_audio_on_time`, bad speaker | 99.23% | 98.91% | 99.5% |
| Of that, excused and recovering | 9.4 and 0.1% | 12.6 and 27.1% | |
| `plain_stage_audio_on_time`, bad speaker | 89.8% | 59.3% | 65% |

At most 0.005% of the teacher's frames are excused from 1 s, so T1 and the skips show the loss that the old excuse hid. The plain share shows what waiting costs.

## Options

| Question | Options | Choice |
|---|---|---|
| When are gaps and drift evaluated? | While playing, as before; or 5 s later from the marks | Later. A due time needs the publisher's uplink, which a listener in another process learns only at the end. Playing keeps a short list of holes for each handoff. An audio frame costs 339 ns instead of 205 (measured, one run each on a busy machine) |
| What is drift? | The delays of frames that play together, or of frames that were captured together | Captured together. It is the usual meaning of lip sync, and the marks are already indexed that way. The old ring of samples is gone |
| How exact is "17 ms a frame"? | A ring of play times for each voice; or the marks, which are rounded up to 1 ms | The marks, kept 3 s longer. The error is under 1 ms, and the rule's tolerance is 2 ms |
| Delay that is added in a pause | Bar recovery until the voice is on time again; or keep a balance that falling delay repays first | The balance. With the bar, 1 ms of rounding in a pause would fail the whole catch-up after a real stall |
| A voice that never recovers from an excused stall | Leave it out of T7 for good; or for the time that 17 ms a frame would take | That time. Otherwise one blackout would hide a standing drift |
| The probability that a viewer or pair fails "at the limit" | One half, as for a symmetric spread; or the row's allowed share | The allowed share, and the row must also miss its limit. With one half, fewer than ten viewers could never fail. Without the second condition, more samples could turn a failure into a pass |
| The limit of a window's row that pools pairs | The loosest of them; or their mean, weighted by frames | The mean: it is what a system at every pair's limit scores |
| Rows of T2 to T10 in a fault's window | Enforce them, as before; or report them | Report them. T11 to T15 name what holds for whom. T13 does not promise T2 to a displaced viewer, and the samples remain in the rows of the whole run |
| A fault that one machine injects late | Void the run, as before; or ignore it | Neither: the times to recover become insufficient. The service until the late fault would count as a recovery, which is the one way found for lag to improve a figure |
| Which frames does a stalled machine delay? | Those of its own clients; or all | Its clients', and those of each class with a publisher, a core or an assigned relay on it. A hub under `--local-relays` is not counted |

## Sufficient rows are expensive

The nine pairs of wide lossy classes need 100,000 frames each. The old planner alternated clean volunteers with the lossy classes in turn, and two wide
bad links never met in 64 seeds. The new one draws without replacement from the seven types, with the weights 3 for wide lossy, 2 for clean and 1 for narrow.

| Scenario | Viewers | Seeds for the mean pair | CPU seconds a seed |
|---|---|---|---|
| `stage.yaml` | 28 | 78 | 11 to 21 |
| `handoff.yaml` | 264 | 36 | 140 |
| `lesson.yaml` | 200 | 445 | 42 |
| `lossy-phones.yaml` | 45 | 1,317 | 3 |

The seeds are extrapolated from 2 to 10 simulated ones. A pair of equal classes gets about two thirds of the mean, so the files name about twice as many.
`stage.yaml` was added because it gets there several times cheaper than the others. With 160 seeds its smallest pair had 157,427 frames.

## Failures and wrong guesses

- The first tests looked complete. Of 38 single mutations of the rules, 21 survived them. `clause_test.go` now catches those.
- Late requests were first measured on the actor's clock. A batched viewer replays a stall on its own punctual clock, so they are now measured on the real one.
- `stage.yaml` first required 60 demotions. A full stage allows 57 to 62, and about 100 equal rows filled the table. A suite now prints such a row once.
- A handoff in two overlapping windows of one kind counted twice in their pooled row. One skip was then "2 of 2", which fails an insufficient row.
  It now counts in the later window only.
- The 100 viewers of a speaker's row are not independent: one loss on the speaker's uplink fails them all. A single run can thus fail
  `speaker_audio_on_time` on one bad speaker. Read that row from a suite.

## The first full suites

Simulated, with `sim scenarios/NAME.yaml --suite --seed N`. No row was insufficient, and every row with a share passed.

| Scenario | Commit, first seed, seeds | Failed rows |
|---|---|---|
| `handoff` | 495c7ff, 40000, 52 | A skip of 260 ms (seed 40015), and one gap in 8,066 clean handoffs (40043). Both were changes of address |
| `lossy-phones` | 4ab881b, 41000, 1,300 | None |
| `floor-faults` | cc81695, 42000, 90 | None |
| `hand-raise-storm-small` | cc81695, 43000, 100 | None |
| `lesson` | f3133cc, 44000, 580 | A skip of 240 ms (44463), and two gaps in 21,143 clean handoffs (44251, 44474) |

In seed 44474 a viewer in the audience lost a packet and then an acknowledgement. With ticks of 120 ms, the repair came after its delay of 475 ms.
In 44463 a student was returning from the stage at 43% loss, and the link's queue overflowed for over a second. Neither is fixed.

Small real runs fail more often than the suites suggest, because an insufficient row of T5 fails once two or three pairs are below its limit.
`floor-faults.yaml`, seeds 45100 to 45102, had 78.4% plainly on time without a quorum, against 79.0. The simulator gives 91% for those seeds, but has other
students on stage when the quorum ends. With clean links alone, real processes have 100%, so the missing quorum by itself delays no speech.

## Numbers that changed in tests and scenarios

| Change | Reason | Is it easier? |
|---|---|---|
| Smaller suites (c0aabcf, 38236f4, d3506e4, ab26651, 1476712) | Each was sized to give its rarest row enough samples, so that it can be run at all | Yes, for maxima, which get fewer chances to fail. `node-faults` became too small, with 26 insufficient rows, and has its 170 seeds of 90 viewers again |
| The lesson test pools ten seeds, not six (62e0360) | One blackout decided a row of 1,700 frames | The limits are equal, but the change followed a failure |
| `lossy-phones.yaml` lasts 51 s (c9c20d0) | One plan in a hundred lacked its sixth invitation | No |
| Late pictures (31d5239, 293c9b2, f3133cc) | The tests follow the player's rule. The first late picture ends a freeze after 2.2 s, for T15, and the next after 8.8 s, for T7 | Fewer late pictures are allowed, but a freeze can last longer |
| A clean link ignores a disturbance of 6 s, not 2 (1fa64bc) | Clean viewers must keep their delay through an incident | Stricter on incidents. Lasting loss may take 3 s longer to raise the delay |
| `peers.yaml` starts at 2,800 viewers (c787713) | The search starts nearer to its result | No limit changed |
