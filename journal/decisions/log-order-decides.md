# The log's order decides a quiz, and log time ends quizzes and removals

**Problem.** Floor control judged an answer by the student's playout position, a relay's signed receipt, reported steps of the class clock, and copies
that relays had retained. Each new kind of delay needed another report, and seven bugs stayed open: K146, K269, K289, K349, K368, K371 and K385.
Two of them refused timely answers without a mark. Single fixes for K385 had been tried and withdrawn.

**Decision.**

- An answer that is committed before the reveal counts. A later one is stored as late, and the teacher can accept it.
- The leader's ticks count down one timer for each quiz and each removal (`floor/logtime`). Cores and relays measure nothing.
- A device counts a quiz's duration on its own monotonic clock, from when it shows the quiz.
- A node refuses a student for as long as the class's state lists the removal. An `Unban` event ends it.

The old rules are frozen in `floor/legacy`, which only replays entries of formats 1 to 9. One part of them needs the private state of the attendance
register, and stays there as `attendance/legacy_answers.go`.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does an outage stop log time? | A tick carries the leader's applied index, and counts only if that includes the previous counted tick | Withholding a tick until the previous one is applied. A dropped proposal would then stop time for the rest of the term, and ticks also detect outages for attendance |
| When does a timer start? | At its event's final stamp | At the commit. With all cores cut off, a quiz would be revealed before anybody saw it. A removal and its end would arrive together, so the student would never be dismissed |
| What marks the end of the duration? | Nothing. The reveal follows 3 to 4 s later | A close event. It would reach a student whose opening was delayed too early, which is K349 |
| The reveal overtakes the countdown | The page holds the result back, says that the answer will be late, and lets the student answer | Showing the result. The student of K385 would then have no answer and no mark |
| A page joins during a quiz | It shows the class's remaining time, and offers the quiz until the reveal | The whole duration from the join. That countdown would promise time in which the answer is already late |
| The outcome of a late answer | Accepted, with a flag. The Go client returns `ErrLateAnswer` | A refusal, which promises that the request has had no effect |
| Where is an answer accepted? | One fenced HTTP write, for the page too | A second path through the teacher's session, which has ended when the teacher reads the report |
| The audit record of an acceptance | It names the quiz | Naming the student. No erasure reaches audit records |
| Receipts | They stay for written questions | Deleting them too. Two questions that have waited for a quorum would exceed the student's rate at the next relay |

## Costs

- An answer that waits behind a partition while floor control keeps running is late. Before, the reveal waited up to 10 s for it, and a retained copy still counted afterwards.
- A removal lasts through an outage of floor control. A removal from a live class whose cores are down lasts a minute from their return. Before, floor control ended it earlier if the attendance reports proved the student absent.
- The reveal follows the duration or the close by 3 to 4 s, and not by 3 s. **End class** waits for it.
- A program that ignores the duration gains those seconds. Before, it gained up to 3 s, by naming an earlier position.
- Late answers cannot be accepted after the class's archival, 15 minutes after its end. That needs the rewriting of archived reports, which a regrade needs too.

## What went wrong on the way

- The first `Timer` was encoded as a CBOR array. The library never omits such a struct, so every old quiz got a new field, and the sample logs no longer replayed. No other test noticed.
- Ticks were proposed a second after the previous one's timer had fired, so each was up to 40 ms late. That did not matter while they only detected outages, but it would add up to 2 minutes to a quiz of an hour (extrapolated). They now keep their phase.
- A leader without a wall clock, as in many tests, proposed no ticks. It now does, so four tests that counted log entries or waited for a quiet log allow for them.
- The ticks' new phase changed the course of `board-after-lossy-reconnect.yaml`, which has no quiz. With its seed, a student on stage behind a policer of 507 kbit/s was sent up to 2.7 Mbit/s, and lacked the last 52 events (simulated). The bug is older: of 32 seeds, 3 fail on the previous release, and 1 failed after this change. The fix of the congestion control under a policer has since made those seeds pass.

## Tests

| Bug | Test |
|---|---|
| K385 | `TestImmediateAnswerIsNeverLostInAnOutageOfAllRelays`, and `late-answers.test.ts` for the page |
| K368 | `TestTimelyAnswerCountsAfterASecondRestartOfTheCores` |
| K371 | `TestRevealDoesNotWaitForAnUnusedCoreThatStalls`, whose limit fell from 14 s to 6 s |
| K349 | `TestWaitingStudentsGetTheWholeDurationOfAQuiz` |
| K146 | `TestQuizKeepsItsDurationThroughASmallClockStep` |
| K269 | `TestNewRelayKeepsARemovalThroughAStepOfTheOnlyCore`, `TestRemovalKeepsItsMinuteThroughAStepInAPowerLossWithoutAClockFile`, `TestRemovalKeepsItsMinuteThroughASmallStepInAnIdleClass`, `TestRemovalEndsOnlyWithItsEvent` |
| K289 | `TestRemovalIsNotRepeatedAfterABreakThatEndsInAnOutage` |
| K317, its answers | `TestTimelyAnswerCountsAlthoughTheClockOfACutOffRelayJumps` |

The unit tests of the old rules are deleted. The logs that they and the class simulations produced on the previous release are in `logs-version-9.cbor.gz`, with that
release's checksum after each entry. `TestStateOfFormat9ContinuesInLogTime` continues those logs under the new rules.
