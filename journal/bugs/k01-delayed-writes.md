# A delayed copy of an HTTP write reverted a later one

**Found by** independent, model-run tests of floor control, of the clients, and of a record of clients under faults. The relatives were
found by reading.

**How it showed.** After a partition of a second, an acknowledged ban or slide disappeared, a removal ran three times, or an ended class
was created again. In the replicas' simulated cluster, a deletion that had been refused erased the class after its end, and an end took
effect after its timeout.

**Cause.** Floor control assumed that repeating a gateway's write is harmless. The repetition commits through a follower, and TCP delivers
the first copy later.

**Fix.** A write first reads a *fence*: a log index and the leader's time. Each class, and the directory, keeps its last 4,096 decisions
(`floor/writes.go`).
- A copy gets the decision on the first, also if that was a refusal or changed nothing.
- If the page, student or name has been written since the fence, by the teacher too, the write has no effect. The gateway repeats it with
  a new fence, but only while its caller waits.
- The fence expires before the gateway's timeout. Only this rule reads a wall clock, and a wrong clock weakens neither of the others.
- A timeout's end names the lifecycle that the gateway saw, so it spares a class whose teacher has returned.

People's requests had two such holes. A hand or quiz answer that was refused for a ban counted if a copy followed the unban, so the
refused counter is now stored. And a replaced session's late request could revert its successor's, so it no longer executes.

**Rejected.** Deduplication alone misses the first copy of a write that timed out. One fence for the whole class lets a nearby gateway
starve a distant one. An index for each student has no bound, because anybody can be unbanned.

**Cost.** A slide or an exclusion takes one more commit, and an end or a deletion two. A creation uses the fence of the gateway's last
list. The decisions take up to 128 KiB of each running class. A write fails with 503 if its fence arrives in the last second of its 5 s.

**Tests.** `floor/writes_test.go`, `floor/replica/writes_test.go`, `TestRefusalForABanIsFinal`,
`TestReplacedSessionCannotRevertItsSuccessor`, and the rule `http-writes` of `make check-promises`.
With `--faults short-partitions --duration 50s --students 8,6,4`, that rule fails 20 of 2,406 writes on a7ea9ab, and none of 1,146 with the fix.
