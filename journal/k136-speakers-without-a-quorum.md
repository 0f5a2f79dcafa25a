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

In each of the following, two histories look the same, and the system takes the side that is safe. No fix was tried. Each test is expected to fail.

| Miss | The other history | Test |
|---|---|---|
| A first teacher is not seen until the quorum returns | The video would overtake an acknowledged stroke | `TestFirstTeacherIsSeenIfFloorControlFailsBeforeAnyJoin`, `TestFirstTeacherIsSeenIfTheQuorumFailsSoonAfterAnUnsealedCore` |
| The same until a partition ends | The same | `TestFirstTeacherIsSeenAtACoreWhoseSealReachedNobody` |
| A start after a page turn must be repeated after a reload | The board is not the one that the teacher meant to reveal | `TestStartAfterAPageTurnWithoutAQuorumSurvivesAReload` |
| A client without a gateway keeps dialing after the ticket key's replacement | An outage, in which anybody could forge the refusal | `TestRevocationByRestartEndsASessionWithoutAGateway` |

**A replaced ticket key cannot be reported without a gateway.** A browser passes a page nothing from a node until ICE has succeeded, and ICE needs the password, which derives from the ticket's key.
A node that has restarted with only the new key cannot compute it. So the page sees the same as in an outage, where T19 requires it to keep dialing. Nodes would have to keep the replaced key and complete
handshakes for it, and then the holder of a leaked key could use up their sessions. The client could not join again without a gateway either.
