# An abandoned class stayed live

**Found by** independent, model-run tests of floor control, the clients and a record of clients.

**How it showed.** Everyone left during a loss of the quorum, or just before the cores crashed. The class stayed `live`, and never timed out.

**Cause.** Only a hosting core records the teacher's absence, closes quizzes and frees slots. It dropped an idle class after 30 s, whatever was left to do.

**Fix.** A lifecycle report says whether anything waits for a core. The gateway then sends the class's cores a request to host it for 30 s, and repeats that
at each check, at most 10 s apart. Two related timers were wrong too. An outage between two checks did not restart the away timeout, and now does if it lasts
3 s; a first threshold of 10 s missed a later test's pause of 6 s. Each change of leader restarted the wait for archival, which every replica now measures.

**Rejected.** Hosting until the claim commits fails if the core crashes. A gateway's own claim would take the epoch from a teacher whose cores are only cut
off, put wall-clock stamps on the class clock, and leave quizzes and slots open.

**Cost.** One kind of message, and up to six times as many lifecycle reads: one for each class and gateway every 10 s. While all of a class's cores are down, it stays `live`.

**Tests.** `TestAbandonedClassTimesOutAfterItsCoresRestart`, `TestOutageBetweenTwoChecksRestartsTheAwayTimeout`, `TestChangesOfLeaderDoNotPostponeTheArchival`.

**Shorter outages** cannot be told from an election by the log's seconds, and restarting at each election could keep a class for ever. They matter only by delaying
a teacher who returns in time, so each timeout now has 3 s of grace (`TestAwayTimeoutAllowsForAnOutageThatNoReportShows`).
