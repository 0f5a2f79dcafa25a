# Without a quorum, video and speakers stopped although no device crashed

**Found by** independent, model-run tests of the cores and relays, and of a record of clients under faults.

| How it showed, without a quorum | Cause | Fix |
|---|---|---|
| A teacher who returned after 7 s had no video | A core held the epoch, and only teachers sealed | Any holder seals. Cores pass the claim on |
| Cores restarted between two sessions, and video and speakers stopped | Only the cores' memory had the seal | The seal is a `wire.Attestation`, which relays and clients keep |
| A teacher who returned to an empty class had no video | The core dropped the idle class without a seal | A core seals when it drops a class or drains, and keeps the seal |
| By the code, a burst of loss turned a close into a crash | The seal was sent once | The Go client's `Close` waits for its acknowledgement |
| A second session failed, and the first was silent for 5.5 s | An open connection counted as alive | A session that is silent for 2 s suspends no other |
| After every node's restart, a scheduled class's teacher was not heard | An unknown lifecycle counted as not started | The start is an attestation too. If nobody has it, the teacher's Start applies at once |
| A first teacher had no video, although students had waited with a quorum | The class had no epoch to continue | A core claims one after 2 s without a teacher |

**Rejected.** Inferring a seal from recovered events, and sealing for a silent holder: either holder may have stamped a release elsewhere.
Publishing whenever the lifecycle is unknown would let students hear a teacher who is preparing.

**Still open.** A core that holds the epoch and dies has not sealed it, like a teacher's device that crashes. A class that nobody attended
with a quorum has no epoch to continue. The README's known issues have both.
Showing frames without an epoch was rejected. A session that has none cannot know that none exists: behind a partition a core may hold one, and acknowledge a
slide or a promotion. Viewers would then see the current teacher without that event, which rule 5 forbids for the same reason as after a crash.

**Cost.** One more event if students precede the first teacher, whose claim can then need a second round trip. Up to two small chunks on each connection. A teacher's `Close` takes a round trip, or 1 s without any core.

**Tests.** `classtest/seal_test.go`, `classtest/first_epoch_test.go`, `TestFirstTeacherOfAClassIsSeenWithoutFloorControl`.

An independent, model-run test of that fix found that no core replaces a first epoch whose holder has crashed. A core that finds an unsealed
epoch of its own earlier process now claims a new one, for one more event (`TestFirstTeacherIsSeenAfterTheFirstEpochsCoreHasCrashed`).
Letting any core replace a silent one was rejected. If the holder is only cut off, a teacher who joins there continues its epoch, and a newer one would hide that video.
That would trade a bug of two faults for a bug of one.

The bug remained if that core stayed down. A holder cannot seal after its crash, so it now seals beforehand: while the class waits for its first teacher, with an empty stage,
2 s after the last event (`TestFirstTeacherIsSeenAfterTheFirstEpochsCoreIsLostForGood`). The next event then needs a new epoch, which costs one event and about 250 ms
(`TestModeratorActsAfterTheFirstEpochWasSealed`).

An independent, model-run test of failovers then lost that seal: it restarted the cores of an empty class, and left the holder down. A crash before the seal had the same result.
Before the first teacher, any core now replaces an unsealed epoch whose holder has been silent for 5 s. The early seal makes that acceptable: a holder that is only cut off seals too,
and the waiting viewers' search carries the seal across. If nobody reaches both sides in those 5 s, viewers who get the new epoch will not see a teacher who joins at the holder.
That is a regression (`TestFirstTeacherIsSeenAtACoreWhoseSealReachedNobody`). The rule stays, because that case needs a partition within the 2 s before the seal.
A quorum that fails in those 5 s leaves the bug (`classtest/lost_seal_test.go`).

No fix exists for a class that nobody has attended with a quorum. Its cores, relays and clients have exactly the state that they have in a class
whose acknowledged board survives only in floor control. Whatever shows video in the first shows it without that board in the second.
