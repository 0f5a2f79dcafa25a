# K2: outdated log epochs kept people out of their class

Found by an independent, model-run test of restores and forced recoveries. [Log epochs](k02-log-epochs.md) caused all but the fourth.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Without a quorum, one suspended device silenced a class | A core let the higher epoch win, also over one that floor control had confirmed | An epoch loses if another was confirmed after its newest ticket was issued | `TestCoreWithoutFloorControlPrefersTheConfirmedLogEpochToOlderTickets` |
| A quorum loss just after a class's creation locked joiners out | The record started with epoch 0 | Creation stores the epoch. A gateway remembers the last confirmed one | `TestTicketsOfANewClassHaveTheLatestKnownLogEpoch` |
| Students of a cut-off gateway were dismissed until the partition ended | Clients took its ticket again and again | Such a reply is `provisional`. Clients prefer another gateway's, and never rejoin with a provisional ticket of the dismissed epoch | `TestJoinAsksTheNextGatewayWhenOneFailsOrIsSlow`, `TestRejoinRefusesAProvisionalReplyOfTheRolledBackEpoch`, `web/test/join.test.ts` |
| Pages never rejoined if the gateways started last | One attempt | The page repeats it every 2 to 4 s | `web/test/rollback.test.ts` |
| A suspended device's rejoin ended the student's newer session. Pending requests got `ErrClassEnded` | A rejoin counted as an end and a new join | It gets a number just above the dismissed one. Requests get `ErrRejoining` | `TestRejoinInterruptsRequestsAndOutranksNoLaterSession` |

`TestOpenClientsFollowTwoRestoresOfOneBackup` then showed a student rejoining a class that the restore had lost, from a gateway's cache. A gateway now
reads the directory again if the cached class has another epoch (`TestCachedClassThatARollbackLostAdmitsNobodyInTheNewLogEpoch`).

Always preferring the confirmed epoch would keep a core that missed a rollback in the old one. Refusing only the dismissed epoch would not help a
teacher, whose every join is new.

Reading the code showed four relatives. A teacher's page saved its stamping state without the epoch (`web/test/rollback.test.ts`). A node kept calls of
an old epoch for ever, which hid new ones with the same key (`TestCallsOfARolledBackEpochEndAndShadowNoNewCall`). A receipt was valid for another
epoch's quiz with the same index (`TestReceiptIsValidOnlyInItsLogEpoch`). A shard that had lost a class's end refused its deletion, which now repeats the
end first (`TestClassWhoseEndOnlyItsShardLostCanBeDeleted`).

A class that only the directory had lost went on, unlisted, and no deletion reached it. Late visits of a lost class left such state too. After any
rollback, gateways now compare each shard's classes with the directory every 10 s. An unknown one gets an ended record, and one whose record has ended is
ended in its shard (`TestClassThatOnlyTheDirectoryLostEndsOrIsListed`, `TestRollbackOfOneSideEndsOnlyTheClassesThatTheDirectoryDoesNotRun`). Deleting it was
rejected, because its board and attendance may be whole. Its name and start were only in the directory. An independent, model-run test of this
found that a deletion which only the shard had lost stayed undone. It is repeated too (`TestDeletionThatOnlyItsShardLostIsRepeated`), and one that only
the directory has lost is recorded again (`TestDeletionThatOnlyTheDirectoryLostIsListed`).

**Cost.** While floor control is down, a join asks every gateway, and takes up to 1 s longer if one is silent.

## The dismissal's ticket

A rejoin at first knew only the original token and a `previous_session` of its own choice. So an expired token kept a student out, and a gateway that was
cut off could only repeat the old epoch. An independent, model-run test also showed that a student could use that field at any time, to give two devices one
session number.

The dismissing node knows what the gateway lacks: the session, and the new epoch. It seals both in a ticket without a certificate, which opens no
connection. A gateway takes the session from it, excuses the token's expiry for that class, and uses its epoch while it reaches no shard. Letting the
node readmit the person was rejected, because only the directory knows whether the class has survived. A cut-off gateway does not know that either.

The same test found that a provisional reply also won over another gateway's `not_found`, and admitted to an ended class.

**Cost.** A notice has one more field, and `rejoin_ticket` replaces `previous_session`.

**Tests.** `TestStudentWhoseTokenHasExpiredRejoinsAfterARestore`, `TestDismissalGivesTheRejoinATicketOfTheNewLogEpoch`, `internal/gateway/rejoin_test.go`.
