# Bans, newest sessions and renewal

Tickets let a node admit a person without asking anyone. Three things then have to reach nodes that never talk to a gateway
about a viewer: a ban, a newer session, and new keys or relays. Figures are computed unless labelled.

## Bans

| Option | Result |
|---|---|
| The gateway refuses the join | Misses every ticket already issued, and so the student who was offline. Not built |
| Short tickets, not renewed for the banned | A ban takes as long as a ticket lasts, and so does the longest tunnel that an honest student survives. Not built |
| **An event, and a set in the class's state** | Durable and ordered for free, and every node already has events and snapshots. The price: classmates' clients can read the banned IDs |

A removal was first meant to end "the sessions up to now". Floor control has no clock and does not know a silent viewer's session,
and a node that replays the event would dismiss a later one. It became a ban for a minute of class time, which needs neither.

A new relay could hold all media until it has the set. That was rejected: with floor control down and the cores restarted there is no
snapshot, and media must not wait for one.

## Newest session

The two tabs of one person are usually on different relays.

| Option | Result |
|---|---|
| An event for each rejoin | Every viewer's traffic grows with the class. Not built |
| A log entry for each join | 30,000 entries and about 1.2 MB of snapshot a class, for state that is worthless after a minute. It stops without quorum. Not built |
| Send joins down the tree to nodes only | 500 a second to every worker of a class of 30,000. Not built |
| **Relays announce to the class's cores** | 500 map updates a second on each core. Only the relays of the older session hear anything |

The table is soft state, so nothing is recovered: announcements repeat every minute. Simulated, the first tab ends less than 500 ms after
the second starts to connect. Sessions are ordered by the gateways' clocks. If one is minutes behind, a person who reloads through it is
told that the new tab was replaced, until the cores have forgotten the old session (at most 150 s after its last announcement).

## Renewal

Renewal through a gateway would give load-aware lists, but stops with the control plane. Media nodes have the ticket key and the cluster
file, so they renew by themselves; the list is then an even sample and follows the relays of the join. At first only the timer of one minute
triggered it. That made a key rotation wait for no reason, so a reload now renews everyone within three seconds.

## Tokens from gateways

`POST /v1/tokens` needs a signing key on every gateway. Copying `token.key` there would let a broken gateway sign admin tokens. The key is
derived from the ticket key instead, whose holders can already admit anyone, and verification refuses role admin under it.

## Address proof

An admitted client that forged its source address could move its stream to a victim. ICE-lite cannot send a browser a STUN request, because the
server never learns the client's ICE password. The challenge is therefore a datagram, which the WebAssembly client echoes. A move cost one more
round trip, until the new address got [a small budget](playout.md#real-processes). The handshake had the same hole: its replies followed the newest packet, so the last flight could name an unproven address.

## Endless repairs

The guess was that deadlines bound repairs. Simulated, as bytes sent relative to a clean viewer of the top layer:

| Reported loss | Deadlines only | With 1.5 parity shards for each source shard |
|---|---|---|
| 70% | 3.3 | 2.5 |
| 95% | 12.8 | 2.5 |

A limit for each block was not tried, because a block of two shards honestly needs many copies in a burst. The session's limit left the trace
hashes of four seeds of `lesson.yaml` (60 viewers, all link classes) unchanged.

## A node that has just joined

It served a banned student until its snapshot, the exclusions' page and the later events had arrived: 47 frames in the test, with the audio backlog.
A student's media now starts only when the node has all three, by the event index of a recent heartbeat. Students who are already served are not held,
so the teacher's audio still never waits for an event. The price is that a class whose state no running node has serves no student while floor control is down.
