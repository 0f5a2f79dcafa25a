# A rollback needs every replica

This supersedes the clock rule of [log epochs](../bugs/k02-log-epochs.md), and [the list of answering peers](../bugs/override-omits-paused-replica.md).

**Wrong rule.** A restore or a forced recovery could omit a replica, so wall clocks had to order that replica's history against the new one.
After wrong clocks, the omitted replica won an election and erased acknowledged writes (K2).

| Option | Result |
|---|---|
| Epochs follow a majority's clocks | Loses writes if a majority's clocks are wrong alike (simulated) |
| Replicas without a leader ignore higher epochs | Blocked the forced recovery in seven tests |
| Every replica reports before a rollback (chosen) | The new epoch exceeds every term that can still vote. No clock is involved |

`TestRollbackAcknowledgesNothingWithoutARunningSurvivor` covers three and five replicas, with one stopped, paused, isolated or replaced.

**Cost.** The operator replaces a dead floor node before the rollback. If only a minority is dead, that replacement ends the wait by itself, without a new epoch.

**What remains.** A disk from before a restore can still come back with a higher epoch. A serving majority overrules it, and a group that starts
with it waits in `epoch_conflict`. Epochs still follow the clocks where those agree, because clients prefer the higher epoch while floor control is down.

## Why a restore cannot omit a replica

Two restored replicas of three see the same in two histories: the third is dead, or it is cut off and has a log in an epoch that an earlier rollback drew and that no backup names.
Whatever epoch they choose, that one can be higher, since a wrong clock has no bound. If they acknowledge writes, and later one of them restarts with the third alone, these two cannot tell which epoch came later in time.
Either choice loses acknowledged writes in some history, and refusing stops the writes although a majority runs. So the third must answer, or the operator must rule it out with `replica replace`.
`TestRestoredMajorityServesWhileTheThirdNodeIsDead` is the expected failure (K134), and also shows that the replacement ends the wait.

## A session without a snapshot after a second restore

A script restored and restarted all floor nodes in 130 to 180 ms, and the next teacher and student had no snapshot 2 s later (8 of 14 restores, measured).
A gateway takes a confirmed log epoch for current for 400 ms, so it issued tickets of the old epoch. Both sessions were dismissed as rolled back.
The student rejoins after a random delay of up to 2 s, and a teacher never does.

A rollback now waits 500 ms from the replica's start. That alone left 4 of 14, because the gateway also ignored a new leader's epoch until
its next probe had confirmed it. It now uses that epoch at once, which leaves 0 of 14 (`TestGatewayHasNoOutdatedLogEpochAfterAQuickRestore`). A join that is admitted while no gateway reaches
floor control still has the old epoch, and is dismissed like every session from before the rollback.
