# K238, K239, K240, K242 and K253: Overlapping lessons of a course, and its moderators

An independent, model-run test of [K118](k118-current-lesson.md)'s fix found three cases.

**K238.** A teacher's absence of 15 s moved the students for good into a colleague's lesson with a later start. A page now leaves a started lesson by itself only for one with the same teacher's name, and otherwise offers it.

**K239.** A moderator was never offered the teacher's lesson, because the poll used the session token, which covers only its class. It now uses the link's token.

"another teacher's lesson is only offered, also to a moderator" in `course-changes.test.ts` shows both.

**K240.** While a teacher reconnected, the course's link opened a colleague's lesson that overran, which 4a4d6b9f did not. The ranking could not tell a reconnection from an abandoned lesson, so each earlier fix
was right for only one of them.

The shard now records when a teacher left. For 2 minutes that teacher counts as present, unless the same user is in another lesson of the course. The ranking is otherwise unchanged, so no reconnection changes
the current lesson, in any state. Meanwhile the course's reply names a colleague's live lesson in `other_live`, which pages offer but do not move to.

Ranking by the scheduled starts alone was rejected: it fails the mirrored case, in which the colleague has started early.

**Cost.** The link can open an abandoned lesson for 2 minutes although a colleague is live, if it would also have done so with its teacher present.

`TestAbsenceChangesTheCurrentLessonOnlyIfItIsNoReconnection` covers 864 combinations, and the browser test above lets a student join during the absence.

**K242.** An independent, model-run test of the clients opened a teacher's course link on her tablet while a colleague's lesson was live too. The tablet wrote on his board, because the selection ignored who asked.
A teacher's token now selects among the lessons in which that user is present, by the same definition, and among all only if there is none. Both tests above cover it.

**K253.** The same test found that the next teacher's link, or encoder, took over a colleague's abandoned or overrunning lesson although the own one was due. No lesson names its teacher in advance, so the start
decides: a lesson that no colleague has taught wins if its start is nearer. While the colleague is present, it must also start within 15 minutes. Without that bound, an encoder with another user ID, or a substitute,
would get the next lesson from the middle of this one. **Limit:** within those 15 minutes they do, and need `class`. `TestTeachersLinkLeavesAColleaguesLessonForANearerOne` has the cases.
