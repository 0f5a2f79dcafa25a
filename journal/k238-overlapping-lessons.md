# K238, K239 and K240: Overlapping lessons of a course, and its moderators

An independent, model-run test of [K118](k118-current-lesson.md)'s fix found three cases.

**K238.** A teacher's absence of 15 s moved the students for good into a colleague's lesson with a later start. A page now leaves a started lesson by itself only for one with the same teacher's name, and otherwise offers it.

**K239.** A moderator was never offered the teacher's lesson, because the poll used the session token, which covers only its class. It now uses the link's token.

"another teacher's lesson is only offered, also to a moderator" in `course-changes.test.ts` shows both.

**K240 is open.** While a teacher reconnects, the course's link opens a colleague's lesson that overruns, which 4a4d6b9f did not. Any live lesson ranks above one whose teacher is away. Ranking them equally for different teachers was
considered and not built: an abandoned lesson would then hide a colleague's early start, which is K118. `TestLessonStaysCurrentWhileItsTeacherReconnectsBesideAnotherThatOverruns` is expected to fail.
