# `force-recovery` discarded the log of a replica that paused for a second

**Found by** reading the code, in an independent, model-run test of the operator's tools. The simulated cluster then showed it.

**How it showed.** Two of three replicas were empty, and the third paused just as the operator forced the recovery. The empty ones started a new log
epoch, and the third then deleted the only copy of the data.

A later independent, model-run test showed the same loss on real processes, by restarting the third replica 3 s after the command.

**Cause.** An override omitted every replica that lacked a report at any instant after its first second, which is not what the operator had seen and accepted.

**Fix.** An override omits only replicas that have been silent from before the command, and none if no answering replica has a log. A repeated command
decides anew. A longer wait was rejected: it only moves the limit.

**Cost.** If a replica dies in the second before the command, the operator must repeat it. To start from nothing, every replica must run; a lost one
can be replaced by an empty one.

**Tests.** `TestOverrideKeepsTheLogOfAReplicaThatPauses`, `TestOverrideKeepsTheNewestLogThroughRestarts`, `TestRepeatedOverrideOmitsAReplicaThatHasDiedSinceTheFirst`.
