# K339: Without a quorum, a reconnecting encoder took over a colleague's lesson

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** Two lessons of one course were live. The first one's encoder reconnected with its course token while two of three floor nodes were paused, and replaced the other lesson's teacher.

**Cause.** Without the lessons' states, `selectOwnLesson` returns the nearest started lesson. The course's page marks that guess as provisional, but a join and WHIP acted on it.

**Fix.** A teacher who names no class gets 503 if a state is unknown and another lesson has started, or starts within 15 minutes. A lesson that is known to be the teacher's is still joined.
Refusing for every lesson of the next hour was rejected: an encoder could then never reconnect without a quorum in a course of consecutive lessons.

**Cost.** In that overlap, an encoder without `class` waits for the quorum.

**Test.** `TestTeacherGetsNoGuessBetweenTwoLessons` fails without the check. The finder's script passes on real processes.

**The teacher's page still guessed**, as an independent, model-run test of the latest fixes found. A page that reloaded without a quorum took `current` from `GET /v1/courses/COURSE` and named it in the join, which bypassed the check.
That reply now has `is_uncertain` by the same rule. The page then says that it cannot tell, and lists the lessons without recommending one. A tablet that has stored another lesson still returns to it. The cost is one more tap in that overlap.
`TestTeacherGetsNoGuessBetweenTwoLessons` checks the field, and the last case of `course.test.ts` the page. With a tap on her own lesson added, the finder's script passes.
