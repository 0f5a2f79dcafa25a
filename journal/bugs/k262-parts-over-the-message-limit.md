# K262: A replica never caught up with a very large class

**Found by** an independent, model-run test of the core.

**How it showed.** A class had 560,899 students with the longest IDs and names. A floor node that restarted with an empty disk kept catching up, and no log said why.

**Cause.** A transfer sent a class's part as one message, and the mesh dropped each one over 256 MiB with only a counter. Every repetition of the request encoded the part again.

**Fix.** The sender keeps a response of over 8 MiB, and the receiver requests it fragment by fragment. A repeated request encodes nothing again. The mesh logs an error for each message that is too large.
A higher limit was rejected: it bounds what any node can make another allocate, and a broken connection would restart the whole part.

The other messages that grow with a class were checked:

| Message | Bound |
|---|---|
| A recorder's views of a replay | None, so 350,000 views with the longest IDs and names could exceed the limit. They now come in pages of 100,000 |
| Attendance, audit records, events and inventories | Pages of 512 to 4,096 elements |
| A board, and a watcher's snapshot | 48 MiB, and the bans |
| The questions | About 110 MB for 50,000 with the longest texts |
| Files in a transfer | About 1 MiB a message |
| Backups and archival | No mesh message: a backup streams the store's segments, and each replica archives by itself |

**Cost.** A round trip for each 8 MiB, and one more copy of a response at the receiver.

**Tests.** `TestReplicaCatchesUpWithAPartThatExceedsAMessage` uses a mesh with a limit of 8 MiB, and loses or repeats a fragment. `TestOversizedMessageIsLogged`, `TestViewsOfALargeClassAreSummedFromPages`.
