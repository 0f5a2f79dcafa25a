# K295: A class that was deleted right after its end had no `class.started`

**Found by** an independent, model-run review of the webhooks, and then shown by a test, and by another such check on real processes.

**How it showed.** A class started, ended and was deleted before a gateway had read its start. It got only `class.ended`, which tells a receiver that it never started.

**Cause.** Only the shard knew of the start, and the deletion removed that.

**Fix.** A deletion first commits the start of a class that has no event yet, and answers 503 if it cannot. `retention_days` needs no such step, because it deletes a day later at the earliest.

The same check saw `attendance.finalized` for a class that was being deleted. A deletion marks the directory's record last, and the shard meanwhile reported the class as archived. The gateway now reads the shard's deletion too.

**A flaw of the first fix.** It gave a lone `class.started` to a class that had ended before the event log existed. Only a class that still awaits its events now gets one.

**Tests.** `TestClassIsDeletedOnlyAfterItsStartIsInTheEventLog` and `TestAttendanceThatOnlyTheShardHasDeletedIsNotFinalized`.
