# K338: `uncertain_seconds` is late for a relay that dies just before the end

**Found by** a sweep of relay faults in virtual time, after an independent, model-run test had seen 12 to 13 s too much time attended.

**How it shows.** A student leaves as the relay dies, and the class ends 11 s later. The report has 11 s too many. It has no `uncertain_seconds` one second after the end, and has it two seconds later.

**Cause.** An open visit lasts until the end if its relay has reported within 12 s before it. `MeasureUncertainTime` marks that only once another node's report is over 12 s newer than the relay's last.
So the mark comes up to 12 s after the end and, by the code, never if every other node stops first.

**Why it is open.** At the end, a live relay looks the same until its next report.

**Failed attempt.** `MeasureUncertainTime` marked every open visit of an ended class. The expected failure then passed. But in a class without any fault, all four students had 5.4 s of uncertain time until 1.5 to 2 s after the end, in virtual time.
So every class's CSV would have a further column just when `class.ended` makes an integration read it. The change was dropped.

**Not tried.** Delaying the mark by those 2 s needs a clock, and a shard proposes no ticks for an ended class. The gateway could instead delay its answer until the last reports are in.

**Test.** `TestUncertainTimeIsReportedRightAfterTheEnd` has the expected failure, and asserts the later mark.
