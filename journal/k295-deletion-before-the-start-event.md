# K295: A class that was deleted right after its end had no `class.started`

**Found by** an independent, model-run review of the webhooks, and then shown by a test.

**How it showed.** A class started, ended and was deleted before a gateway had read its start. It got only `class.ended`, which tells a receiver that it never started.

**Cause.** Only the shard knew of the start, and the deletion removed that.

**Fix.** A deletion first commits the start of a class that has no event yet, and answers 503 if it cannot. `retention_days` needs no such step, because it deletes a day later at the earliest.

**Test.** `TestClassIsDeletedOnlyAfterItsStartIsInTheEventLog`.
