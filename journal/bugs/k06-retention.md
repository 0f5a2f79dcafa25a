# K6: `retention_days` deleted classes early

Found by independent, model-run tests of the operator's tools and of the code against its libraries' source.

| Symptom | Cause | Fix |
|---|---|---|
| A class that ended yesterday under 278ff43 was deleted | It has no end time, so its creation counted | The first check for expired classes stores its time in such records, and the retention counts from there |
| The largest value deleted every ended class | `time.AddDate` overflowed, and returned tomorrow | A retention that reaches before 1970 deletes nothing |
| `1.825` meant one day, and `0365` meant 245 | The YAML decoder truncates fractions and reads octal | Integer fields take only decimal integers |
| One gateway deleted by its wrong clock, or by a cluster file that it had not reloaded | It decided alone | Each node reports its own expiry, and a majority of the floor nodes must agree |

The last two were suspected from the code, and then shown on real processes. An independent, model-run test of the fix found that a leader whose clock was
behind still dated an end too early. Replicas now always report their clocks, and a leader that is a minute behind a majority uses that majority's time.
With one replica of three down, it cannot tell whose clock is wrong. The retention then counts from the later of the two, which can only delay the deletion
(`TestRetentionStartsNoEarlierThanTheEndWhileAReplicaIsDown`). Dating every entry by that clock would let a follower's error expire writes and invent outages.

Another such test found that a dead follower's last report then dated every entry, so searches hung and audit times stood still. A report now ages
by the monotonic clock (`TestTimeOfASlowLeaderAdvancesAfterAFollowerHasDied`).

A third found that a leader whose clock was ahead deferred a deletion by its whole error. The majority's time now applies in both directions
(`TestLeaderWithAFastClockDatesAnEndByTheMajority`).

One failed deletion also kept all older classes. A check now goes on (`TestFailedDeletionKeepsNoOlderClass`).

Rejected: writing the check's time into the end time, which the list of ended classes would show; never deleting undated classes, against the manual;
and the leader's clock as the second opinion, as absence timeouts have it, because a gateway and the leader share a machine in the manual's layout.

**Cost.** An undated class is kept for one more retention period. With `retention_days`, each gateway queries the floor nodes once a minute.
Each replica sends each peer four small reports a second.

**Tests.** `TestLeaderWithASlowClockDatesAnEndByTheMajority`, `TestRetentionOfAnUndatedClassStartsAtTheFirstCheck`, `TestIntegerFieldsAreDecimal`, and `internal/gateway/retention_test.go`.

## A deletion of disk format 2 was not listed

An independent, model-run reading of the upgrade found that the directory of format 2 has no record of deletions. The data was gone, but the class was
listed as not deleted, because gateways compared the directory with the shards only after a rollback.

Each gateway now makes one such pass after its start. Without a rollback it passes on only the deletions, so it adopts no class as lost.
That costs two log entries for each shard and 4,096 ended classes. The test is `TestDeletionOfFormat2IsListed`.
