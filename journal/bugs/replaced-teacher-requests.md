# A replaced teacher's request erased the next session's strokes

**Found by** an independent, model-run test of floor control and the cores.

**How it showed.** The teacher cleared a page on an offline device, and drew on a second one. When the first came back, it was dismissed,
but its request emptied the page.

**Cause.** Only cores withheld an older session's requests, and only while the newer one was connected.

**Fix.** Floor control executes a teacher's ordered request only for the session that has had the last teacher's epoch. The first attempt
waited for a request of the newer session, which missed one that only speaks.

**Cost.** A request that overtakes its session's first claim waits 500 ms for its repetition.

**Test.** `TestTeacherSessionChangesNothingAfterAnothersEpoch`.
