# A mute was reported as applied, and was lost

**Found by** independent, model-run tests of the pages, of the cores and relays, and of a record of clients under faults.

**How it showed.**

1. With the teacher's link cut, `OnMutes` and the page reported a mute while the class heard the speaker.
2. Without a quorum, a mute from the older of two teacher sessions never took effect.
3. A mute from a time without a quorum was gone once the teacher had closed and the cores had restarted. Earlier viewers kept it, so
   the class disagreed.

**Cause.** The participant merged its own decision into the state that it got from the cores. A core acknowledged a suspended session's
chunk and discarded it. And mutes only travelled down the tree.

**Fix.** A decision stays in `Status.PendingMutes` until a core echoes it, and `ResumeMute` continues it after a reload with its old
version. Cores take the mutes of suspended sessions. Every child sends its parents the mutes that they lack. Nodes sign the chunk, so
a student can return a mute and cannot invent one.

An independent, model-run test then showed that a replaced session's pending unmute took effect when its network returned. A core now
leaves out the mutes of a session that precedes the log's teacher (`TestReplacedSessionCannotUnmute`).

Later independent, model-run tests and their leads showed four more ways to lose a mute:

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A replaced session, cut off with its core, unmuted after the partition | Mutes were ordered by time alone | A mute carries the stamp of the last teacher's epoch that its session knew, which is compared first | `TestReplacedSessionCannotUnmuteThroughACutOffCore` |
| With gateways' clocks apart, a replaced session could unmute, and without a quorum a new one could not mute | The core compared session numbers | It compares that stamp | `TestSessionNumbersDoNotDecideWhoseMuteApplies` |
| Every node and client restarted without a quorum | No disk had the mute | The teacher's browser saves the mutes with the epoch's state | `TestMuteWithoutAQuorumOutlivesEveryNodeAndClient` |
| `force-recovery` unmuted a speaker who kept the slot | Cores dropped the mutes with the old log epoch | They keep those whose user and invitation the new log still has | `TestRollbackKeepsTheMuteOfATurnThatItKeeps` |

An independent, model-run test of the stamp found a regression and a hole. A session that joined behind a partition had an old stamp, so an earlier unmute
overrode its mute. It now repeats its later decision with the newer stamp. And a new session now gives the mutes that it inherits its own stamp, because the replaced one
could still lift them. That costs one more event for each muted speaker at a teacher's join. `classtest/mute_sessions_test.go` has both cases.

The next such test found regressions of that. Only the deciding session repeated its decision, so a reload behind the partition lost it. A node
now itself keeps a mute against an earlier unmute. And a replaced session that saw its successor's mute before its epoch gave its own
unmute that stamp. An unmute is now never raised beyond its session's epoch. A third regression: the only session could not unmute
if a student had carried a newer stamp across the partition. It now can, if it joined after that stamp.

An unmute behind a partition still yielded to a mute with a newer stamp if its session ended first, because nobody else could tell it from a replaced session's.
An unmute of a session without an epoch now has the class time of that session's start. A node keeps it against an earlier mute whose stamp precedes that start
(`TestUnmuteBehindAPartitionOutlivesItsSession`, `TestSessionWithoutAnEpochCannotLiftAMuteOfItsSuccessor`). That costs up to 8 bytes in stream protocol 5, and nothing in the log.
Letting the next session repeat the decisions that it finds was tried and undone: an independent, model-run test made it repeat a replaced session's unmute.
Using the start as the stamp itself was rejected: the log's teacher would then seem replaced, and could not unmute.

**A takeover during the partition.** A session that took the epoch after the unmute and before the partition ended saw the mute, and kept it, as an independent, model-run test showed
(`TestUnmuteBehindAPartitionOutlastsAJoinOutsideIt`). Keeping every unmute from before the newest stamp would admit that of a session which an intermediate one had replaced.
An unmute is valid if no other session had taken over when it was decided, and only the log knows that. In format 7 a class keeps the stamps of its last 32 takeovers, and
floor control gives a valid late decision the current stamp (`TestLastDecisionBeforeATakeoverOutlastsAPartition`, `TestLateUnmuteNeedsItsSessionsTakeover`). The new session thus sees
the speaker unmuted when the partition ends, unless it has muted again. That costs up to 300 bytes for a class. Carrying the previous stamp in an inherited mute was rejected, because it covers only one takeover.

The original case still failed on real processes. There the unmuting session had joined behind the partition, after a takeover that it never learned of, and so seemed replaced by it.
The core's request now carries that session's start, and floor control counts only later takeovers. Events do not have the field, and earlier requests have 0, so they replay as before.

**Open.** A mute without a quorum is lost if every node and client restarts, and the teacher returns in another browser or a Go client. Nothing that
had the mute then remains. Confirming it only once it is durable would make mutes need a quorum.
After those restarts every disk and every message is the same as if nobody had been muted, so any rule that silences this speaker also silences one whom the teacher never muted.
Only a disk on the cores could tell the two apart. They have none, and the replacement of a core would lose it too.
`TestMuteWithoutAQuorumOutlivesTheTeachersBrowserStorageToo` is expected to fail.

**Rejected.** Recovery from relays alone fails the third case when the relays restart too. Resending until the echo is unnecessary
once no chunk is refused.

**Cost.** Stream protocol 3: the chunk has a signature of up to 10 bytes. Each viewer sends one chunk per mute to its standby. The
teacher hears the speaker for one more round trip. The stamp adds up to 8 bytes to a mute, on the wire and in format 5. Earlier mutes have none, and replay as before.
A confirmed mute reaches the far side of a partition only through a node or client that is connected to both sides.

**Tests.** `TestMuteIsPendingUntilACoreEnforcesIt`, `TestMuteFromASuspendedSessionTakesEffect`,
`TestMuteThatIsInNoLogSurvivesInAnyNodeOrClient`.
