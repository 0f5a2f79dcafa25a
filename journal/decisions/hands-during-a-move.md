# Hands during a move to a new relay

**Problem.** In [run 19 of the evening](../measurements/evening.md), 7 of 597 clean hands took up to 1.17 s, seconds after 24 relays had begun to serve.

**A wrong guess.** A relay connects to the floor nodes only once it has viewers, so its first request seemed to wait for that. It does, but two handshakes and a search
for the leader are five round trips, or 350 ms at 70 ms. And 1.17 s is an ordinary answer plus the client's repeat interval.

**Cause.** After a planned move, a client leaves its pending requests with the previous relay, which still answers them. But the selector closed that connection one round trip
after the move if the standby was in a better failure domain. The answer was lost. `TestMoveToAnotherRelayDelaysNoAnswer` got 1.18 s at three of five offsets (simulated).

| Option | Result |
|---|---|
| Repeat the requests at the move, or when the old connection closes | Not built. A hand would take up to twice its usual time, and a repeated promotion can no longer be refused without the log |
| Keep the old connection while requests are unanswered, for at most the repeat interval (chosen) | Every hand within the test's 400 ms |
| Connect every relay to the floor nodes at its start | Not built. [Idle relays](control-plane-scale.md) would again cost the floor nodes their keepalives |
| Probe the shard once when a worker joins a class (chosen too) | The first hand takes under 210 ms instead of 320 (simulated, without handshakes). The handshakes now overlap the viewer's own |

The run on many machines was not repeated.
