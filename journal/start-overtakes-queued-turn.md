# Start class overtook a page turn after a reload

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** Without a quorum, the teacher reloaded, turned away from a solution and started the class. When the quorum returned, students saw the solution for 0.8 s.

**Cause.** The page holds changes of the board until it has closed the earlier session, and sent the start at once.

**Fix.** The start waits behind those changes. Meanwhile `AnnounceStart` lets the teacher be heard, as after a start behind any unanswered change. Only waiting would have made the audio need a quorum.

**Cost.** Such a start is committed up to 250 ms after those changes are sent.

**Test.** `web/test/reload-without-quorum.test.ts`.

**A regression.** The next such test reloaded during that wait. The start was lost, and students stayed live while the teacher read "Not started".
The next page now repeats the start behind the stored changes, if this browser had requested it and the nodes have its attestation. The stored request alone would start a class
that nobody had seen start. The attestation alone would let another device, which lacks the page turn, reveal the solution. That device still needs a second start.
