# K105: erasing one student discarded other students' attendance

**Found by** an independent, model-run test of floor control (F5).

**Symptom.** A student attended at a relay that could not reach floor control. Another student was erased 32 s after the end. When the
partition healed, the first student never got a row.

**Cause.** An erasure can change only the files of an archived class, so the gateway had the class archived from 30 s after its end. An archived
class accepts every report and discards it. `attendance.finalized` also came 14 minutes early.

**Fix.** An erasure never archives. The class is pending until floor control archives it, and its recording is erased at once. From disk format 9,
a shard refuses the earlier request, which a gateway of the last release can still send.

**Rejected.** Archiving early when the report has no gap: a node's last 15 s are not overdue, so a visit in them leaves no gap and would be lost.
A mark in the shard that filters the student out of later reports would need no repetition, but it adds state to every snapshot, and the name
would stay in memory and in backups until the archival all the same.

**Cost.** The attendance of a class can be erased 15 minutes after its end, instead of 30 s.

**Left as it is.** While a replica's memory is full, floor control still archives a class 30 s after its end.

**Tests.** `TestErasureDoesNotDiscardTheLateVisitOfAnotherStudent` and `TestErasureReachesEveryStoreOrNamesTheClassAsPending`.
