# Parents are ranked by what they deliver

## Problem

A heartbeat proves that a path is alive, and nothing else. At `35f0f1e9`, 79% of the viewers were still on a relay 40 s after it had begun to lose 20% of its packets.
Links between two regions that fell to 1.5 Mbit/s froze the far region's video for 27 to 48% of a run, although a third region had a clean path (both measured).

## A relay that loses packets

| Option | Result |
|---|---|
| The viewer compares the loss of its two connections | Not built. An idle standby has one sample in 2 s, and a phone with 30% loss needs about 150 to see 44%. A third of all viewers would probe for ever |
| The relay reports that most of its viewers are lossy | Not built. In a class of phones, the relay with fewer viewers looks clean, attracts the others, and the two swap |
| Treat it as an overload, with a short delay before the move | Not built. A move dials further relays, so a fault that marks all relays would cost every lossy viewer about three handshakes |
| **The node reports that it loses packets from every parent (chosen)** | Its links to other nodes carry 50 to 300 packets a second, whoever its viewers are |

A viewer leaves only if its own connection is lossy too, so a lossy backbone moves no clean viewer. It moves only to its connected standby, after a delay of 0 to 3 s, and not if that
is overloaded or has the same mark. The rule does not see loss that affects only the packets to viewers.

## A link that is too narrow for the video

The sender marks its heartbeats to that child once blocks have been late, and each node below passes the mark on. A relay avoids a marked parent for 15 s, doubling up to 2 minutes,
because the link looks healthy as soon as it carries no video. If both of its parents are marked, it dials further candidates one at a time. An edge first gives its hub 1.5 s.

An earlier prototype withheld the heartbeats instead. That made the parent look dead, and froze clean viewers in `node-faults.yaml`.

**Wrong guesses.** The first version marked a link only after 400 ms in which some block was late without a pause. A link of 1.5 Mbit/s delivers most of 2 Mbit/s, so the mark flickered,
and the search stopped with each flicker. The longest freeze rose from 11.6 to 18.4 s. Late time now accumulates, and drains four times as slowly. A dial for this search was also closed
20 ms later as a surplus one.

A sender whose own interface is full [bounds all of its links](full-links-between-nodes.md) instead.

## Results

Simulated. The first column has the same code with these rules switched off.

| | Off | On | Limit |
|---|---|---|---|
| Viewers who have left a relay with 20% loss after 10 s (`gray-failures.yaml`, 79 viewers of the reference mix, one seed) | 9% | Passes | 90% |
| Longest freeze on clean links behind a narrow backbone | 11.6 s (`gray-failures.yaml`) | Under 2 s on three seeds, with 12 viewers | 2 s |
