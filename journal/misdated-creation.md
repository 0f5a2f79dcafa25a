# One gateway's wrong clock misdated a class

**Found by** an independent, model-run test of floor control's storage.

**How it showed.** A class that a gateway with a slow clock had created had that time in its audit record. Attendance and retention count from the same time.

**Cause.** The directory stored the gateway's time unchecked, although every later entry is dated by a majority of the replicas' clocks.

**Fix.** In format 5, the replicas' time replaces one that differs from it by over a minute.

**Cost.** A creation is misdated where an end would be: if the clocks that the leader knows include no majority of right ones.

**Test.** `TestGatewayWithAWrongClockDoesNotDateACreation`.

## A core's clock still misdates the attendance (K32, open)

An independent, model-run test of the fix started one machine's nodes with a clock 3 h ahead. The audit was right, but a student's `first_joined` and `last_seen` were 3 h late,
in a report that was not marked incomplete.

The report adds the class time to the creation time, and the fix corrects only the latter. `estimateClassTime` starts the class clock from the first core's own wall clock.
No fix was tried. `TestCoreWithAWrongClockDoesNotDateTheAttendance` is expected to fail, and has a control with a correct clock.
