# K136: Without a quorum, a core's stop or crash silenced the speakers

**Found by** an independent, model-run record of clients under faults, and a review of the changed tests.

**How it showed.** The teacher had left, a core held the epoch, and floor control lost its quorum. After SIGTERM or a crash of that core, viewers heard no speaker
until the quorum returned.

**Causes.** A drain sealed the epoch, but only a teacher continued a sealed one. A crash left it unsealed, because the core kept its stamps only in memory.

**Fix.** A core that is cut off from the quorum, and has no teacher, renews the watermark of a core's sealed epoch. It then does what the holder did, and stamps nothing.
With a teacher it leaves that to the session, which may know of a later epoch. The holder also saves its stamps in tmpfs before it sends them, and the next process seals them after 3 s without a quorum, so never [during an election](seal-during-election.md).
A file on a disk could be old, and would need a sync before each stamp.

**Cost.** Ten small writes to tmpfs a second while a core holds an epoch. A crash leaves a file of 4 KiB until the class is hosted again or the machine reboots.
A viewer who is cut off with a core that continues the epoch hears an old but consistent class, as with the holder itself.

**Tests.** `TestSpeakersGoOnAfterTheEpochsCoreDrainsWithoutFloorControl`, `TestMediaGoOnAfterTheEpochsCoreCrashesAndRestartsWithoutFloorControl` and, on real processes,
`TestSpeakerIsHeardAfterAllCoresCrashWithoutTheTeacherAndFloorControl`.

## An unbanned student heard nothing while no core had a quorum

**Cause.** A relay learned of an unban only from the cores' events, even if it reached floor control itself.

**Fix.** While a student waits for that reason, the relay reads the ban through the log every 5 s. If it is gone, the relay ignores that ban for that connection. A later ban has another stamp, and applies
when it arrives. A student whose relays reach no quorum either still waits, because the ban could be in force.

**Cost.** One log entry for each read.

**Tests.** `TestUnbannedStudentHearsTheTeacherWhileNoCoreHasAQuorum`, `TestSecondBanEndsAStudentWhomARelayHasAdmittedAfterAnUnban`, `TestBannedStudentGetsNothingFromARelayWithAQuorumWhoseCoresHaveNone`.

## Still open

**The holder stays down, or loses its memory.** That is a teacher's device, or a core's machine. No protocol can keep the speakers on. Behind a partition, the holder and the quorum
could release a speaker. T15 requires that release to be acknowledged, and T9 that the speaker stop. The viewers' side receives the same messages in both cases
(`TestCrashedSessionCannotBeToldFromOneThatReleasesTheSpeaker`). `TestMediaGoOnAfterTheEpochsHolderCrashesWithoutFloorControl` is expected to fail.

**A first teacher is not seen.** Three tests are expected to fail: `TestFirstTeacherIsSeenIfFloorControlFailsBeforeAnyJoin`, `TestFirstTeacherIsSeenIfTheQuorumFailsSoonAfterAnUnsealedCore` and
`TestFirstTeacherIsSeenAtACoreWhoseSealReachedNobody`.

An attempt let a client show the teacher's video with any mark up to its applied event, while its events named no teacher. That is one condition in `stamping.Gate.IsCurrent`. It passed the second and third test.
But seeds 21 and 34 of `TestRandomSchedulesKeepOrder` then showed a frame before its event, against T10, so it was dropped.

- In the first test, no running node has read the class. The same holds at a core that is cut off in the middle of a lesson with bans and strokes, where a node may send only the teacher's audio. No fix is possible.
- In the second, the core that held the epoch is silent. It could be behind a partition with the quorum, and stamp an event of that epoch, which no frame may overtake. No fix is possible that continues that epoch, and no other can open.
- In the third, the viewer has a later epoch than the teacher's core. A fix is possible: with the mark 0 excluded, the attempt passes that test and those random schedules. It was not adopted, because it relaxes stamping rule 5, which the simulator's checker, the model and the independent check each enforce.

**A start after a page turn must be repeated after a reload.** `TestStartAfterAPageTurnWithoutAQuorumSurvivesAReload` is expected to fail. [An attempt](start-overtakes-queued-turn.md) repeated the start automatically, and leaked a camera and a solution.
The page turn exists only in the session that ended. The next session, on any device, gets the same from every node whichever page that turn named. So a start of its own would reveal the committed page, which the teacher had turned away from.
A browser that has stored the turn offers "Enter and start class", which costs no further tap.

Two more attempts each passed that test, and were dropped:

- The next session takes the attested start as its own. It then publishes without a tap, and nothing commits the start. `TestStartWithoutAQuorumNeverPrecedesAnEarlierPageTurn` fails.
- A core also commits that start. Students then get the page that the teacher had turned away from, and `TestSecondStartLetsNoCoreOvertakeThePageTurn` fails too.

Putting the page into the attestation would cover a turn, but no erasure or removed slide, and changes the wire format. It was not built.

**A replaced ticket key cannot be reported without a gateway** (`TestRevocationByRestartEndsASessionWithoutAGateway`). A browser passes a page nothing from a node until ICE has succeeded, and ICE needs the password, which derives from the ticket's key.
A node that has restarted with only the new key cannot compute it. So the page sees the same as in an outage, where T19 requires it to keep dialing. Nodes would have to keep the replaced key and complete
handshakes for it, and then the holder of a leaked key could use up their sessions. The client could not join again without a gateway either.
