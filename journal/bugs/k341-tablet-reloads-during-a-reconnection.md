# K341: A tablet that reloaded while its encoder reconnected wrote on the next teacher's board

**Found by** an independent, model-run test of the clients and connectors.

**Cause.** [K332's fix](k332-tablet-reloads-into-the-next-lesson.md) returned a tablet to its stored lesson only while that was `live`. A join of a lesson without a teacher also deleted the stored one.

**Fix.** The tablet also returns to a lesson that is `away` or `unknown`, unless its user or its encoder is in the course's current lesson. It keeps the stored teacher while the lesson has none.

**A regression of the first version,** found by an independent test of it: an absence of any length counted, so a tablet opened an abandoned lesson while an encoder taught the next, and wrote there.
It now counts only for 2 minutes after the tablet last saw the lesson live, like the gateways' reconnection. After that the tablet opens the course's current lesson, as any other page does.

**Test.** The second half of "a tablet that reloads stays in its live lesson…" in `web/test/course-changes.test.ts` failed before the change. The finder's script passes on real processes.
