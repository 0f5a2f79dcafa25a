# Redials sustained an overload after a pause of floor control

**Found by** an independent, model-run test of leads that three others had left. 100 relays and 100 viewers shared three CPUs, of which 15 to 40% were idle. After a pause of all floor
nodes for 5 to 20 s, four of five runs acknowledged no stroke for 38 s or more. A partition or a restart, tried with 45 relays, recovered within 4 s. It was not tried on separate machines.

**Cause,** by the code. A paused peer's kernel accepts each of the overlapping dials, so each costs a handshake. Under that load, healthy connections miss their timeout of 600 ms and redial too.

**Failed attempt.** With one handshake at a time for each peer, one run had 100 to 320 dials a second instead of 650 to 1,450, but had not recovered after 24 s either.
It would also delay the recovery from a partition that interrupts a handshake by up to 2 s, so it is not adopted.

## The repair

The failed attempt limited the dials, but kept their cause: 600 ms of silence closed a connection that would have worked a moment later. The receiver
also closed its end after 5 s, so a longer pause destroyed every connection in both directions.

| Rule | Reason |
|---|---|
| A silent connection stays open until its successor's handshake is complete, and the receiver waits 90 s | The end of a pause needs no handshake |
| A silent connection takes no messages | They expire in the queue, so the peer reads no backlog of repetitions |
| Only TCP connects overlap. One handshake runs for each peer, with a timeout that grows from 2 to 8 s | An unanswered SYN costs the peer nothing, and keeps the recovery from a partition at one interval |
| A process computes one handshake at a time, and releases that slot while it waits for the network | Raft competes with one goroutine, and a stalled dialer blocks nobody |
| A ClientHello whose connection is already closed is not answered | A paused process finds thousands in its accept queue |
| Permanent connections offer an ALPN name that skips the queue | Raft's peers need no second port |
| Every dial backs off with jitter, until a progress report | A refused certificate shows only after the handshake, and used to reset the backoff |

Rejected without a prototype: a token bucket needs a rate that fits every CPU, and a slot that is held for the whole handshake lets one slow peer block all others.
Session resumption would skip the check for a revoked certificate unless that were repeated.

Measured on 32 idle cores, alternately, with `go test ./cmd/classroom -run '^$' -bench FloorOutage -benchtime 1x`. Three floor nodes have one CPU each, and
900 relays run the product's mesh and floor client in one process. The rules were not measured separately.

| Writes resume on all four shards | Before | After |
|---|---|---|
| After a pause of 12 s | Not within 60 s, in all three runs | 2.27, 2.19 and 2.25 s |
| After all three were down for 12 s | Not reached | 3.82, 3.93 and 4.25 s |

With 100 relays both take 0.4 s. T20's goal of 1 s is missed, and the remaining 2 s were not profiled.
