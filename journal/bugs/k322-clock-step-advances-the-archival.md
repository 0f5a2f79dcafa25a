# K322: A step of one replica's monotonic clock brought the archival forward

**Found by** an independent, model-run reading of [K302's fix](k302-restart-postpones-the-archival.md), and then shown in the simulator. After a step of 15 minutes on any one of three replicas, the class was archived a minute after its end.
That [discards late visits](k105-erasure-discards-attendance.md).

**Cause.** Each replica adopted the largest age of an end that any peer reported. Before K302, only the leader's clock could do this.

**Fix.** A replica adopts only an age that a majority has reached. The leader also needs a majority's reported ages to have reached the 15 minutes. It does not advance those with its own clock.

**An incomplete first fix** accepted reported ages within 20 s of the 15 minutes, because they trail. A step of the leader's clock could gain those 20 s, which K146 listed.

**Cost.** The leader waits for a peer's next report, and checks again when it arrives. So an archival can come about 10 s later than with that allowance.
If a replica restarts while so many are down that no majority has the age, the 15 minutes started again, until replicas stored their ages.

**Test.** `TestStepOfOneReplicasMonotonicClockDoesNotAdvanceTheArchival` steps each replica's clock in turn, and fails for the leader with the allowance. It was not run on real processes.
