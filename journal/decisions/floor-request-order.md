# Ordering requests, and refusing them truthfully

## Problem

Hops reorder and repeat requests, and a client can change its node. A stroke streams as several draws, so order matters. A
repeated invitation must not take effect twice. Without quorum a promotion must be refused, yet a refused promotion must never
take effect later.

## Order

The options were compared by reasoning. Only the last was built.

| Option | Cost |
|---|---|
| One request in flight | One draw per answer: 22 a second at the simulated 45 ms, fewer on a real link |
| Require consecutive sequences, and drop early requests | Every reordering costs a retry timer. A request that is refused outside the log leaves a permanent gap |
| Reorder in the relay or core | It cannot know whether the predecessor went through another node, so it needs a timer too |
| **Name the predecessor (`After`), and hold early requests in the state machine** | Held requests are part of the snapshot |

The held request takes effect in the same log entry as its predecessor, so a reordering costs nothing more. When a predecessor is
refused outside the log, the outbox sends the successor again at once with a new `After`. `Oldest` lets the replicas discard answers,
so the state of a session is as large as its window and not as its history.

Each entry names the node that proposed it, and a waiting request keeps that address. The first plan was a table of waiters at
the leader. It would have needed expiry, and would have been lost with the leader.

Hands need none of this: the highest (session, sequence) wins, and a student costs one counter.

## Refusals

A node can refuse a promotion only if no copy can reach the log. Two ideas failed on paper:

1. *Refuse when the leader does not answer.* The proposal may have committed. So a node withholds a promotion until it has fresh
   evidence of a quorum, and what it has sent can only be pending. Cores probe all the time, so they withhold nothing in normal
   operation. A relay pays one round trip.
2. *Refuse only a first transmission, and let the client treat a refusal as pending if it has sent a second.* With two
   invitations in flight, the refusal of the first resends the second with a new `After`. The second would then be pending, although
   it must be refused from 1 s after the loss.

So requests count their attempts, and a refusal says how many it covers. A node that has seen attempts 0 to n refuses all of them. A
node that finds one missing forwards the request.

This rests on one assumption: a duplicate of a refused transmission does not arrive after the answer cache (30 s, 65,536 entries) has
forgotten it, unless a later request has already raised `Oldest`.

## Stamps

Cores' reports are log entries, and the state machine derives the final stamp. The alternative was to collect reports at the leader
and propose only the result. That saves one small entry per event but no round, and puts the rule in volatile state that a new
leader must rebuild. Simulated with 20 ms round trips and a 2 ms fsync, the event reaches a core after 22.4 ms and the answer
after 44.8 ms, against a minimum of 22 and 44 ms for one and two rounds.

Confirmation is a flag on each report and not a separate "confirmed through N". Otherwise a restarted core's confirmation could
finalize its earlier, lower report while its new one was lost.
