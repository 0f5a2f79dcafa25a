# K222: without a quorum, a due class refused its teacher and was not recorded

**Found by** an independent, model-run test of the fix of K130, which caused it.

**How it showed.** A student's early join had given a class its cores. The quorum was lost before the class was due. From then on, the teacher's
join got 503 for the whole outage. With only the gateway fixed, the teacher was admitted, and no recorder subscribed to the class.

**Cause.** Only a commit in the directory cleared `IsDormant`, and gateways and recorders kept the flag of their last list.

**Fix.** Every reader ends the dormancy by the agreed time. A gateway admits the teacher of a due class without a commit. A recorder keeps the dormant
classes of its last list, and captures each from 3 minutes before it is due, which covers the difference between its clock and a gateway's. A postponement
wakes a class by the same rule, because a teacher may have joined since the last list.

**Cost.** A dormant class is captured 3 minutes earlier. The postponement's rule belongs to disk format 9.

**Tests.** `TestDormantClassThatBecomesDueWithoutAQuorumAdmitsAndRecordsItsTeacher` and `TestPostponementWakesAClassThatHasBecomeDueSinceTheLastList`.
