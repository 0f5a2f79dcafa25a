# Replacing lost cores

## Problem

A class's three cores were fixed at its creation. One that lost all three never resumed, however many other cores the cluster had.
The cores are named in tickets, in the shard's stamping rule, in every relay's parents and in every client's join reply.

## Options

All were decided by reasoning, except for the last row.

| Question | Chosen | Rejected |
|---|---|---|
| Who decides | Any gateway, by compare-and-set in the directory | The surviving cores: there may be none. An operator: too slow in mid-class |
| How nodes learn | Gateways repeat the change twice a second while the class runs | An event in the class's log: it travels through the cores. A generation in tickets: a new format, and still no way to reach a connected client |
| Old tickets | Nodes override their cores, and renew them | Refusing them: every viewer would join again |
| How a teacher without a core learns | From a relay of its join reply | A new join: the token may have expired, and the browser, the Go client and the load generator would each need the logic |
| What a connection does | It keeps its `stream.Source`, with another target, as if the core had restarted | Rebuilding the tiers, the parents and the peers: three pieces of logic |
| Timeout | 20 s, or 3 s if the class has no core at all | One timeout: a short one moves classes at every restart |

Simulated (`internal/harness/sim/testdata/all-cores-lost.yaml`): the teacher publishes again 3.7 s after the last of three cores has died.

## Safety

A gateway can be wrong, so a replaced core may live on and carry the teacher's video. The shard commits a stamp once every core has reported it,
which assumes that no other core has the teacher. After a change it therefore waits for one confirmation from the teacher to a current core.
The price: in a class whose teacher is absent, a moderator's requests stay pending from a replacement until the teacher joins. Without the replacement,
the dead core would block them too. The stamping model does not include replacements.

Two gateways that hear different cores could undo each other's changes. Each waits a whole timeout after any change.

## Limits

The repeats stop while all gateways are down. A node that restarts then takes the cores of its first ticket, which is current unless its holder was
disconnected during the change.
