# A rollback needs every replica

This supersedes the clock rule of [log epochs](k02-log-epochs.md), and [the list of answering peers](override-omits-paused-replica.md).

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
