# Floor control: slow leaders

## Problem

A follower campaigned after 200 ms without its leader, whatever the machines were like. With every floor node stopped for 50 to 400 ms in each second,
`35f0f1e9` had 42 to 45 elections in 30 s (measured). A leader with half of the CPU time that it needed kept its group for over 80% of the time, because
leadership returned to the best-ranked replica after 5 s as a healthy follower, and following is cheaper than leading. Hands then took 505 to 890 ms at p99.

## Timeouts

| Option | Result |
|---|---|
| A fixed timeout of 1 s | Not built. Every failover would take over 1 s, where T11's Goal is 500 ms |
| Each follower measures the gaps in its leader's messages | Not sufficient (by reasoning). The stall that causes an election is not seen as a gap, because the old leader returns in another term. Followers would also have different timeouts, so one could campaign while the others' leases still refuse it |
| **Each node also measures its own stalls, and tells its peers** | Chosen. All replicas add the same allowance: twice the longest delay of the last 30 to 60 s, and at most 800 ms |

The factor of two makes the first election the last. An election needs a stall of over 160 ms, which raises the timeout above 520 ms. The node's own stall
is measured before its timers run, so a follower that wakes up does not campaign while its leader's messages are still in the socket.

Three timers need the allowance: the follower's campaign and lease, the count of unanswered heartbeats by which a deaf leader gives up, and Raft's own
check of the quorum. The library has a fixed number of ticks for the last, so the leader replaces some ticks by `MsgBeat`. The time after which promotions are
refused (T12) has no allowance. A promotion can therefore be refused during a stall, which is the harmless side.

**A case that measuring cannot cover.** At the start of a storm, 900 workers each send a batch, and the followers' responses wait behind those. On a CPU
that is 16 times slower, the simulated leader heard no follower for 360 ms and gave up, before anything could be measured. So a leader also allows 1 ms for each busy client. The first version counted
only the group's own clients, and the directory's group on the same node still had its election.

## Handover

| Signal | Result |
|---|---|
| Lateness of the node's Raft timers | Rejected (by reasoning). A follower's timers never fire, so every follower would look better than its leader |
| A backlog of requests | Rejected. On equal machines the successor is no faster, and an overload would pass the group around |
| **Lateness of a timer that every node sets each 100 ms** | Chosen. It measures what the machine withholds, in the same way for all roles |

A leader hands over if its mean exceeds 10 ms, and a healthy follower has under a quarter of it. It then backs off for a minute, doubling up to 32.

## Results

Measured on real processes on five shared CPUs, with three floor nodes 40 ms apart.

| Fault | `35f0f1e9` (earlier runs, on another machine) | Now |
|---|---|---|
| Every floor node stalls for 50 to 400 ms each second, for 30 s | 42 to 45 elections; hands 817 to 848 ms at p99 | One new leader among the three groups in each of two runs; hands 404 and 483 ms (about 215 samples each) |
| The leader gets 2.5% of a CPU (`scenarios/slow-floor-leader.yaml`) | Leads for over 80% of the time | Hands over within 2 s, and does not return in the run |

In one of the two runs with stalls, that one election took two terms. In the other, the preferred replica took its group back 7 s after the last stall.
`replica/delays_test.go` has both faults in virtual time, on twelve seeds for the stalls.

**Cost.** Each node wakes ten more times a second. For up to a minute after a stall of 400 ms, a dead leader is replaced after 1.0 s instead of 0.2 s.

**Not covered.** A leader whose CPU is uniformly slow, without stalls, has punctual timers and keeps its group. Flow control then holds it at its peak throughput.

## A leader on a busy host

In the [class of 250,000](../measurements/huge-class.md), the host took 40% of the CPU time that the leader's machine asked for, and the leader kept its group although
three followers were on quiet machines. The requests took 280 ms at the median, where about 165 were expected. A request passes about eight wake-ups in the leader, so a mean lateness
far below 10 ms is already harmful.

Simulated with 900 workers and 40,000 hands in 3 s. The host pauses a node for slices of 8 ms on average, and for 60 to 120 ms about once a second. That gives a mean lateness of 3.6 to 4 ms.
The cells are the hands' p99 in ms on three seeds.

| Design | Nobody is slowed | The leader is slowed | Every replica is slowed |
|---|---|---|---|
| Handover at 10 ms | 164 | 338, 446, and 166 after a handover | 335, 430, 466 |
| **Handover at 2 ms, with corrected samples (chosen)** | 164 | 165, 165, 165 | 335, 428, 474 |
| Also: workers slow down only for a queue that two round trips show | 164 | 165, 165, 165 | 369, 438, 402 |

The threshold was 10 ms because three other things make a timer late, so each sample now leaves them out: the timer's resolution of 1 ms, the leader's own clients in a storm,
and all beyond 40 ms of one stall.

**Wrong guess.** The workers lengthen their interval after one slow round trip, and that looked like the cause of the tail. Ignoring single round trips gained nothing, and
the reader that is 16 times slower then delayed strokes by 2.3 s instead of 1.2 s. The first measurement of all also showed 3 s, because the test's model of the reader dropped the messages of a paused node.
