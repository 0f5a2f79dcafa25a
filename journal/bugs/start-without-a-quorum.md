# A start without a quorum was silent, or overtook a page turn

**Found by** an independent, model-run test of a record of clients.

| How it showed | Cause | Fix |
|---|---|---|
| The quorum was lost between the teacher's join and the start. Nobody heard the teacher | The request stood for the event only if no node had the class's events | It also does after 2 s without a quorum |
| The teacher turned away from a solution and started, during an outage. Students got the solution's slide | [A core commits an attested start](start-lost-with-a-reload.md), outside the session's order | The attestation says whether a page turn or erasure is unanswered. If so, only its session commits it |

**Rejected.** Waiting until the teacher has left would still show the slide, because the page turn ends with the session.

**Three regressions** were found by an independent, model-run test of that fix. A replaced session took its own outage for a lost quorum, and started its
successor's class. A core now attests that a teacher's epoch began without a start, which voids older ones (`TestReplacedSessionStartsNoClass`). And any stroke
had counted as a page turn, so a reload silenced the class (`TestStartAfterABoardChangeWithoutAQuorumSurvivesAReload`).
A second start after a reload let a core overtake the turn after all (`TestSecondStartLetsNoCoreOvertakeThePageTurn`).
Waiting only for page turns then let it overtake a clear (`TestStartFollowsEveryBoardChangeThatCanHideContent`).

**Cost.** After a reload in that state, the teacher has to start again. The attestation names an epoch and a session.

**Tests.** `TestTeacherWhoStartsAfterTheLossOfTheQuorumIsHeard`, `TestStartWithoutAQuorumNeverPrecedesAnEarlierPageTurn`.
