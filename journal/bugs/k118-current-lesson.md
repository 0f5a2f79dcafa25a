# K118: a course's link left students in another lesson than the teacher's

**Found by** independent, model-run tests of the clients and of the pages.

**How it showed.** For 10 s after a start, a course's token joined the previous, abandoned lesson. A gateway that was cut off from
floor control opened an ended lesson. A page that was already open said "Stay on this page" while the teacher was live in another
lesson, kept the old time of a moved lesson, and thanked the students of a canceled one for joining.

**Cause.** The selection used the directory's `HasStarted`, a milestone for webhooks that a periodic check sets, and that knows nothing
of the teacher's presence. The page asked once, and took the first reply even if its gateway had no floor control.

**Fix.**

- `selectCurrentLesson` ranks lessons by their state in the shard: live, then entered by the teacher after the scheduled start, then
  started, then prepared, then due. A join reads no shard if the course has no second candidate, and concurrent joins share a read.
- A course's reply is `provisional` without floor control, and the page then waits up to 2 s for another gateway's.
- `lesson-watch.ts` asks about every 8 s while a screen has no live class. A student in the room of the lesson that the link selected is
  moved to the live one without a tap. Every other screen gets a button, because its lesson was chosen or is still being read.
- The lobby and the waiting room update the start. A scheduled class that ends without a start has `is_canceled`, and its own screen.

**Rejected.** Moving everybody whenever another lesson is live would empty one of two parallel groups at each reconnection of its
teacher. So a student leaves a started lesson automatically only for one with a later start. Leaving an abandoned lesson once the next
one is due would send the teacher of an overrun lesson, after a reload, away from the students.

**Limits.** A page whose token has expired cannot ask, and so learns neither of a new start nor of another lesson. The page that
watches through WHEP gets the button, and is not moved.

**Cost.** Each page without a live class makes up to two requests in 8 s, which gateways answer from shared caches. A course's link
needs the list of gateways before the course, and no longer needs `course.js` to enter a lesson.

**Tests.** `TestCurrentLessonIsTheTeachers`, `TestCourseIsProvisionalWithoutFloorControl`, `web/test/course-changes.test.ts` and
`web/test/course-gateways.test.ts`.
