# A replaced session's delayed Leave freed its successor's slot

**Found by** an independent, model-run reading of the fixes to requests and the class lifecycle.

**Cause.** Floor control learned of a student's newer session only from its first ordered request.

**Fix.** The newer session's open visit replaces the older session too. A visit over WHEP does not; the first version missed that, and would have dismissed a working client.

**Limit.** A visit is reported a second after it starts, so a request that is less delayed still executes. No answer is then wrong: the student
asked to leave, the request was still unanswered, and floor control has acknowledged no ordered request of the newer session. Closing that second would make a
reloaded speaker wait for a quorum. An earlier report would only shorten it, because the report and the Leave take different paths.
`TestLeaveOfAReplacedSessionSparesASuccessorInItsFirstSecond` reproduces it, and is expected to fail.

**Cost.** Two optional fields of format 4.

**Test.** `TestDelayedLeaveSparesTheSlotOfALaterVisit`.

**A hole, found by reading.** A student's first reported visit replaced no session. So the Leave still executed, however late, if the older session's relay was cut
off before it reported. In format 6 every open visit counts (`TestLeaveFromACutOffRelaySparesTheSlotOfALaterSession`).
