# K306: A course's early students waited in an abandoned lesson

**Found by** an independent, model-run test of the clients.

**Symptom.** A teacher left without ending the class. The next teacher's link opened the next lesson, but a student who came before its start got the abandoned one. The page said "Stay on this page", and only offered the live lesson.

**Cause.** Since [K238](k238-overlapping-lessons.md), a page left a started lesson by itself only for the same teacher's. That rule is for the group that was taught there.

**Fix.** A page that has never seen its lesson live follows any later lesson that becomes the course's current one, as a reload would.
Ranking a prepared lesson above an abandoned one at the gateway was considered. It would not help a student who arrives before the next teacher does.

**Test.** "a student who has only waited in an abandoned lesson follows the next teacher" in `web/test/course-changes.test.ts`, which failed before the change. The finder's script passes.
