# Start class overtook a page turn after a reload

**Found by** an independent, model-run test of the pages in Chromium.

**Symptom.** Without a quorum, the teacher reloaded, turned away from a solution and started the class. When the quorum returned, students saw the solution for 0.8 s.

**Cause.** The page holds changes of the board until it has closed the earlier session, and sent the start at once.

**Fix.** The start waits behind those changes. Meanwhile `AnnounceStart` lets the teacher be heard, as after a start behind any unanswered change. Only waiting would have made the audio need a quorum.

**Cost.** Such a start is committed up to 250 ms after those changes are sent.

**Test.** `web/test/reload-without-quorum.test.ts`.

**A regression.** The next such test reloaded during that wait. The start was lost, and students stayed live while the teacher read "Not started".
A page that finds the attestation of such a start now says that it was interrupted, and asks for Start class.

**A failed attempt.** The next page repeated the start by itself, if its browser had stored the request. A further such test found two leaks. "Enter and prepare" sent the
teacher's camera. And after another device had drawn, the page discarded its stored page turn but submitted the start, which revealed the solution.
The rule is now that a page submits a start only after a tap on Start class in that page.

**The second start.** The lobby of a browser with an unanswered start now offers "Enter and start class", so that the consent is given in the new page. That start
waits until the earlier session is closed, and is cancelled if another device has changed the board. This avoids both leaks (`web/test/start-resumption.test.ts`).
