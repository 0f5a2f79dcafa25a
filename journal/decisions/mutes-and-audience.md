# Mutes and audience counts

## Mutes

A mute must work without quorum, be immediate, and survive every reconnect (F2).

| Question | Options | Choice |
|---|---|---|
| What it belongs to | The user, the grant, the invitation | The invitation. A grant would leave a gap before the first word, and a user would need a table that grows |
| Version | A counter; the class time | The class time, for each slot. A reloaded page may not know the last counter yet |
| Way down the tree | In each heartbeat; a reliable chunk on change | The chunk. Heartbeats would carry about 8 bytes for each slot ever muted, 12 to 25 times a second, to every viewer |
| When a viewer goes silent | At the mute's position on the timeline; on arrival | On arrival. It removes up to 900 ms of what the teacher wanted to stop |
| Who writes the log | The teacher's client; the cores | The cores. A page that closes during an outage of floor control would take its request with it, and an ordered request would also hold up later strokes |

The log matters in one case only: both cores, the relays and every client lose their state. Removing the write fails exactly
that one of the ten paths of `TestEveryReconnectPathKeepsAMute`.

The checker does not know about mutes, and scenarios do not mute. The tests in `internal/harness/classtest` judge them.

## Audience

Periodic reports from each viewer would cost a datagram a second, and would expire wrongly at 40% loss. So a viewer sends one
reliable chunk when its parent or its verdict changes, and nothing otherwise. Judging at the relay, from unacknowledged audio,
would need no chunk, but mistakes lost acknowledgements for lost frames.

A dead child stayed in its parent's sum for the 6 s of the connection's timeout, while its viewers had long reported elsewhere, so the count doubled.
Leaving out silent children alone still gives a brief overlap or dip, because the old and new reports take different paths. Delaying increases
at each hop would turn that into a dip of seconds. Chosen: reports every 100 ms, and the median of 2 s at the core, which hides both.

Simulated (`go test -v ./internal/harness/classtest -run F17`): while a class joins and raises all its hands, one viewer receives 29,035
bytes among 300 and 29,166 among 30,000, and sends 5,680 in both. The difference is the hand count's extra byte in heartbeats.
The other viewers in that test are one node that reports their count and submits their hands, not clients.
