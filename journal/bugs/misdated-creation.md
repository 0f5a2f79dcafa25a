# One gateway's wrong clock misdated a class

**Found by** an independent, model-run test of floor control's storage.

**How it showed.** A class that a gateway with a slow clock had created had that time in its audit record. Attendance and retention count from the same time.

**Cause.** The directory stored the gateway's time unchecked, although every later entry is dated by a majority of the replicas' clocks.

**Fix.** In format 5, the replicas' time replaces one that differs from it by over a minute.

**Cost.** A creation is misdated where an end would be: if the clocks that the leader knows include no majority of right ones.

**Test.** `TestGatewayWithAWrongClockDoesNotDateACreation`.

## A core's clock misdated the attendance (K32)

An independent, model-run test of the fix started one machine's nodes with a clock 3 h ahead. The audit was right, but a student's `first_joined` and `last_seen` were 3 h late,
in a report that was not marked incomplete.

**Cause.** The report added the class time to the creation time, and the first core started the class clock from its own wall clock. A slow one also
repeated class times after an idle period, so a visit before the lesson counted as attended.

**Fix.** Floor control's replies carry the time on which a majority of replicas agrees, which overrules a core that differs by over a minute.
That cannot help a class that starts without floor control, or whose clock steps. So each report of visits also carries that time, the shard keeps
the resulting offsets, and a read dates each class time by the nearest.

**Rejected.** The entry's own time alone would take a report that waited in a partition for a slow clock. The leader's time alone would let one wrong
floor node overrule a right core while another is down.

**Cost.** Without a quorum, a core whose clock no reply has confirmed starts a new class clock up to 1 s later. Six bytes in each reply, and optional
fields of format 6. An error under a minute stays. Reports of earlier formats keep their dates.

**Tests.** `TestCoreWithAWrongClockDoesNotDateTheAttendance`, `TestCoreWithASlowClockRepeatsNoClassTime`, `TestStepOfTheClassClockMisdatesNoJoin`.
