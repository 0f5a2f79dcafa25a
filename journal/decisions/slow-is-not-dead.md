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

**A peer whose kernel answers.** In a run with 400,000 viewers, one starved machine lost 1,127 control connections in 14 s, and each cost it a handshake.
A successor helps only if TCP is backing off, so the sender now dials at once only if `TCP_INFO` shows a retransmission timeout. Otherwise it holds its messages as before, and waits another 5 s.
That limit exists for TCP proxies, which acknowledge for a peer that they may have lost. The harness's proxy is one, so only a unit test with a socket filter covers the immediate dial.
The gain is not measured at scale. In that run the machine's own network had stalled too, so some of those dials would still occur.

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

With every stall at T29's limit of 400 ms, 4 of 10 simulated seeds still had a second change of cores, for two reasons:

- The new primary stalled 220 to 240 ms after the failover, before the old one had recovered, so there was no history yet. A failover could count as a possible stall for 600 ms.
- A core that does not hear its stalled peers reports a worse path for over 200 ms, and the teacher *moved*. Moves could wait as long as failovers.

`experiments/stalls-after-a-failover.patch` does both, and 20 of 20 seeds then had at most one change. It is **not applied,** so K450 stays open: with it, the `reroute` case of
`TestFailoverScenariosMeetEveryLimitInTheirOwnRun` freezes 1.10% of clean video, where 1% is allowed. Limiting the patch to the teacher may avoid that.

## On real processes

`gray-failures.yaml` with 75 viewers, on three shared CPUs. Seed 9102 ran before and after that correction. No run lost a control connection or elected a leader during the stalls, by the nodes' logs.

| Seed | Viewers off the lossy relay | Longest freeze behind the narrow link | Failovers of the teacher |
|---|---|---|---|
| 9101 | 25 of 25 | 863 ms | At most 1 |
| 9102 | 24 of 24 | 1,129 ms | **3** |
| 9103 | 25 of 25 | 1,064 ms | At most 1 |
| 9102, corrected | 24 of 24 | 608 ms | 1 |

With the file's 240 viewers on five CPUs, and the wait for a slow peer, the seeds 64311 to 64313 passed. All of the 78 to 81 viewers left the lossy relay, the longest freezes were 813, 1,117 and 1,709 ms,
and no teacher failed over twice. By the logs, no control connection was lost before the end, and one shard of one run had one election during the stalls.
`slow-floor-leader.yaml` passed with the seeds 64331 to 64333.
