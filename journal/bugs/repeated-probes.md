# A catch-up over a slow link sent the log several times

**Found by** an independent, model-run test of floor control's storage.

**How it showed.** One floor node was dead, and another lacked 17 MB of three shards' logs behind 10 Mbit/s. A stroke waited 51 s, and the node received 63 MB.

**Cause.** While Raft probes a follower, each answer to a heartbeat repeats the append of up to 1 MiB. The heartbeats that had waited behind the append
were all answered before its sync. The copies then delayed the next heartbeats, which cost the leader its term and started another probe.
A first simulation did not show it. The test makes the sync take five heartbeats.

**Fix.** A repeated append of over 16 KiB leaves without its entries. They are sent again once the follower accepts that one and still lacks them.
The original case now takes 12 s and 15 MB until the stroke's answer.

**Cost.** A large probe that is really lost takes one more round trip. Entries still delay heartbeats, so groups that need the lagging node
hold elections until the link has carried the logs.

**Test.** `TestCatchUpSendsTheLogOnce`.
