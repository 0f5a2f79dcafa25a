# A deleted class's students stayed in later backups

**Found by** an independent, model-run test of the operator's tools, which deleted a class right after its end.

**Cause.** A deletion forces a snapshot, which removes the log. A relay's last report of visits came after that, and stayed until the next.

**Fix.** Any visit or person's request for a deleted class requires another snapshot. There is at most one every 30 s, because a student can cause such entries.

**Cost.** Usually one more snapshot after such a deletion.

**Test.** `TestRequestAfterADeletionDoesNotStayInTheStore`.
