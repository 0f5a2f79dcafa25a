# Slow is not dead

## Problem

With every node stopped for 50 to 400 ms in each second, `35f0f1e9` lost 66 to 91 control connections in 30 s, made 127 to 170 mesh handshakes,
and failed each teacher over about 40 times (measured on 17 processes with two classes). Each of those repairs costs CPU time on machines that lack it.

## Control connections

The timeout was 850 ms from a write. A receiver reports at most every 400 ms, so the sender asks again after 450 ms, and only 400 ms were left for the
round trip and both nodes' stalls.

| Option | Result |
|---|---|
| A longer fixed timeout | It is wrong for some stall length, and delays every recovery from a partition |
| A ticker in each process that measures its stalls | It wakes an idle relay, which takes 2 millicores in all |
| Count a connection as lost only when its successor replaces it | It changes the counter, and still pays for the handshakes |
| **Count from the reminder's write, and follow the peer's measured delay (chosen)** | The own stall before the reminder no longer counts. A timer that fires late is extended once by its lateness, which covers a stall at the deadline |

The timeout after the reminder is twice the peer's recent peak delay, from 0.7 to 2 s. A dead connection to a fast peer is therefore replaced after 1.15 s in place of 0.85 s.
TCP retransmits after about 0.2, 0.6 and 1.4 s, so this delays only the recovery from partitions of 0.6 to 1.15 s, by at most 0.3 s (computed).

The first version timed every keepalive as a reminder. That gave a new connection only 700 ms, while its peer can still be verifying the certificate.

## Stalls of a parent

A primary counted as dead after 100 ms of silence at a core, or 200 ms at a relay, if another parent was heard meanwhile. When all nodes stall, that
other parent is the next to stall.

| Option | Result |
|---|---|
| Fail over only if the primary's silence exceeds the challenger's own past stalls | Not built. An idle third core has no history, and a short first stall allows a second failover |
| A longer timeout for everybody | It delays every real failover, and T15 has only 1 s |
| **Tolerate three times the longest stall that any parent has recently recovered from, up to 600 ms (chosen)** | The first stall causes a failover, and later ones none. The history expires 10 s after the last stall |

Only the change of the primary waits. The standby's audio starts as early as before, so a death during such a period delays video and nothing else.
In `gray-failures.yaml` the teacher's failovers fell from 34 to at most 1 in 30 s (simulated, one seed, this rule switched off and on together with those of
[impaired parents](impaired-parents.md)).

The first version tolerated only a primary that was *late*. A primary can count as down before that, so 1 of 24 simulated seeds had a second failover, and 1 of 3 runs on real processes had three.
The wait now counts from when the primary became unusable for any reason. With that, 12 simulated seeds and the failed seed on real processes had at most one. The cause in the real run was not traced.

## On real processes

`gray-failures.yaml` with 75 viewers, on three shared CPUs. Seed 9102 ran before and after that correction. No run lost a control connection or elected a leader during the stalls, by the nodes' logs.

| Seed | Viewers off the lossy relay | Longest freeze behind the narrow link | Failovers of the teacher |
|---|---|---|---|
| 9101 | 25 of 25 | 863 ms | At most 1 |
| 9102 | 24 of 24 | 1,129 ms | **3** |
| 9103 | 25 of 25 | 1,064 ms | At most 1 |
| 9102, corrected | 24 of 24 | 608 ms | 1 |
