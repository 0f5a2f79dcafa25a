# Courses, webhooks and erasure

**Problem.** An academy had to issue a token for each lesson, could not move a lesson, polled for results, and gave its own system a token that could also drain nodes.
None of the alternatives below was built or timed. They were rejected for their failure modes.

## Where events come from

| Option | Result |
|---|---|
| The gateway that handles a request sends the webhook | A start passes no gateway, and a gateway's death between the end and the request loses the event |
| Each shard keeps an outbox | `after` would need one cursor for each shard, and shards know neither names nor recordings |
| **Gateways observe, and the directory stores each milestone once** | Chosen. The end of a class puts it on a list in the same log entry, so whichever gateway survives finishes it |

A start is noticed by the reads that gateways make anyway, at least every 10 s. A poll every second would cost 2,400 log entries a second for a term of unscheduled classes.
`attendance.finalized` waits the 15 minutes until the archival, because a node behind a partition can report visits until then.

An event's ID starts with the log epoch. With a plain counter, a restore would reuse IDs, and a receiver would discard new events as repetitions.

## Delivery

One cursor and one lease replace a retry state for each event, and keep the order. The price is that a refused event delays all later ones, so it is skipped after a day.
The lease is renewed during an attempt. Otherwise it would have to outlast the 15 s timeout, and a takeover would take 20 s, not 5.
The first claim once skipped all earlier events. That also skipped those between a reload and that claim, so it now keeps an hour's.

## Course tokens

Exchanging a course token for a class's token would have left the page unchanged. But a class's token opens every class with that name, and two courses can both have a `monday`.
So each request checks the class's course, and then fixes its ID. The current lesson comes from the gateway's cache, so a join still needs no quorum.

## Erasure

| Option | Result |
|---|---|
| Filter the replies | The data stays on disk and in every later backup |
| The state machine rewrites the files | It cannot read them, and a read in the apply loop would stall the shard |
| **A gateway proposes the changed chunks** | Chosen. The count of audit records is the version that it compares, and already makes a snapshot transfer fetch the files again |

Deleting a question would shift every later byte of a file of many megabytes. It is overwritten in place, so an erasure writes at most 4 chunks of 32 KiB in the seeded test.
No index leads from a student to classes, because it would itself be personal data in the directory. So an erasure reads every report.

Recordings at first only filtered their replies, because an object's path is the hash of its content. But the redaction is deterministic, so each recorder replaces its own objects, and all arrive at the same paths.
A redacted grant no longer names its speaker, so a voice with a blank speaker counts as erased. Otherwise a recorder that was down could copy it back.
The first filler was a space. A published question of spaces does not decode, which destroyed a segment in the test on real processes. The filler is now an asterisk, and each replacement is decoded before it is stored.
