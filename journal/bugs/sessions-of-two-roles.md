# A teacher's sessions as a moderator evicted the teaching one

**Found by** an independent, model-run test of floor control and the cores.

**How it showed.** After eight joins of the same user as a moderator, the teacher's strokes got no answer.

**Cause.** Floor control kept a user's newest eight sessions whatever their roles, although a session replaces only those of its role.

**Fix.** It keeps eight for each role.

**Cost.** Up to 24 sessions of one user in memory.

**Test.** `TestModeratorSessionsDoNotEvictTheTeachers`.
