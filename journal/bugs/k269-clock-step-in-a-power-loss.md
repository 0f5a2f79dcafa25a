# K269: A step of all clocks in a power loss shortened a quiz and a removal

An independent, model-run test of the core gave the lead. On real processes, every node was killed 4 s into a quiz of 45 s and a removal, and restarted at once with its wall clock stepped.

| Step | Result |
|---|---|
| 50 s or 10 min forward | The quiz had closed after 16 s, and refused an answer |
| 10 min forward | The removed student attended after 16 s |
| 10 min back | A student who attended 38 s had a `last_seen` equal to `first_joined` |

No node can tell such a forward step from a longer outage, so each rule must be right for both.

## The quiz

A core that finds no class clock starts one at the class's age, and reported no step. It now reports the time since the last that it knows of, as it does a stall. Nobody could answer in that time, so a real outage is given back too.
Cores that do not know the quiz yet also postpone their close while they lack a quorum, or it could overtake that report.

**Cost.** A quiz goes on after a long outage. Without a clock file, the core's last known time is older, and the quiz gets up to its whole duration again.

**Test.** `TestQuizKeepsItsDurationThroughAStepInAPowerLoss`.

## `last_seen`

Each period of the class was dated by the wall clock of its time, and the report raised a `last_seen` to `first_joined`. A period that is dated before the end of the first now follows that end.
Nothing shows which of the two clocks was right, so the report keeps the one that dated the class's creation. Stored reports get this too, because it is applied when they are read.

**Test.** `TestAttendanceKeepsOneClockThroughAStepBackInAPowerLoss`.

## The removal

A removal ends a minute of class time after its stamp, so every forward step of the class clock shortened it, also in a running class. For a minute after a step of over 500 ms, a core now asks floor control to repeat each removal that was in force.
The request names the stamp, so it has no effect after a later removal, ban or unban, and it writes no audit record.

**Failed attempt.** Doing so whenever a core starts the class clock removed a student again when an idle class was reopened (`TestRemovalFromAnEmptyClassEndsAfterItsMinute`). The clock file now says whether the core dropped the class as idle.

**Cost.** A removal that a step or a real power loss interrupts gets its whole minute again. An optional field of format 9, and one of the clock file.

**Tests.** `TestRemovalKeepsItsMinuteThroughAStepOfTheClassClock`, `TestRemovalIsNotRepeatedAfterTheClassWasIdle`.

## The removal without a quorum

The student could still attend until the repetition had a stamp. Each core and relay now notes a forward step of its class clock as a *hold*: the removals that were active before it last until a minute after it.
A node cannot observe a step of its own clock, or one from before it had the class, so heartbeats carry the hold, also to a gateway's WHEP feed. It has class times, and so ends although two relays are each other's parents.
The cores' repetition follows the hold, and their own record of steps is gone.

**Rejected.** Counting a minute from when a node learns of a removal, while it lacks a quorum. A student who was removed an hour ago would then wait a minute for audio at each new relay.

**The expected failure was wrong.** It took the audience phase for attendance, but a client also has that phase while it waits for its removal to end. The test now checks the frames that are played, and has a case without a step.

**Cost.** About 20 bytes in each heartbeat for a minute after a step, an optional field of wire 8, and `Status.RemovalHold` in the client library.

**Limits.** A student can get media over WHEP for up to 250 ms after a step. After a power loss, the hold takes a core's clock file or a quorum.
`TestRemovalHoldsBetweenAJumpOfTheGatewaysClockAndTheNextStatus` and `TestRemovalKeepsItsMinuteThroughAStepInAPowerLossWithoutAClockFile` have the expected failures.

**A wrong guess** was that a jump of a relay's own clock admits a waiting student only until the next heartbeat. A test for that limit showed that the student stayed for good if the relay was cut off for 500 ms,
because nothing checked the removal again after its clock had stepped back (`TestWaitingStudentStaysRemovedThroughAJumpOfTheRelaysClock`).
A node now checks every exclusion after a step back. A student who has just returned can therefore be removed again, for as long as the step.

**Tests.** `TestRemovalKeepsItsMinuteThroughAStepWithoutAQuorum`, `TestHoldProlongsOnlyTheRemovalsThatItsStepsHaveShortened`, and the gateway's `TestRemovalKeepsItsMinuteThroughAStepOfTheClassClock`.

**Still open.** A core cannot tell a jump of its own monotonic clock from a pause. If it is the only one, just the relays that had the class see the step, and they tell only their children.
Taking each pause for a step would remove students again whose minute has passed. Taking holds from relays would let a stolen one repeat removals. Neither was built. `TestNewRelayKeepsARemovalThroughAStepOfTheOnlyCore` is expected to fail.
