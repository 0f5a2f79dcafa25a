# K277: After a quick reload, a quiz's card lacked the student's answer

**Found by** CI: `quiz-after-reload.test.ts` failed once, because the reloaded page never read the quiz.

**Cause,** by reading. A page skips that read for a quiz whose opening it has seen. A joiner plays from a little in the past, so a page that reloads at once sees the opening again.

**Fix.** The page also reads a quiz that this browser has answered. That test has a second case, in which the reloaded page always sees the opening. Without the fix, it fails as CI did.
