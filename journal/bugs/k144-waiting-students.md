# K144: a student who waited at a full relay got nothing

**Found by** the restored row `lost_events` ([eased checks](k144-eased-checks.md)), and by an independent, model-run review of the waiting list.

**Cause.** A relay treated a waiting subscription as inactive. That also ended its events, its visit and its renewals.

| How it showed | Fix | Test |
|---|---|---|
| No strokes, quizzes or invitations. Simulated, 1,305 events were missing in one mass reconnect | The feed sends mutes, events and pages (`Feed.IsStateOnly`). The client asks its full primary for the pages | `TestWaitingStudentGetsTheBoardAndEveryEvent`; `TestKnownMisses/K56` no longer excuses a safety row |
| No time attended, and the page's hand fell after 40 s | The visit starts with the wait | `TestWaitingStudentAttendsAndKeepsARaisedHand` |
| A waiting student could not go on stage | An invitation ends the wait | `TestWaitingStudentGoesOnStageAndReturnsWithoutWaiting` |
| A returning speaker is a relay's newest viewer, and so was suspended first. A relay recorded speakers only once it was busy | Suspension skips them, and a relay always records them | `TestSuspensionSparesAStudentWhoHasJustLeftTheStage` |
| Found by the third test: a speaker never returned to an overloaded relay. The core's limit of 100 ms for a heartbeat's age also judged that relay, whose tick is longer. The student kept a trial's audio, without video or a visit | The limit between overloaded relays applies | The third test |

**Failed attempt.** Events that only joined the answers to pings, every 2 s, cost no send. But they missed the checker's 2 s: 29 events in three seeds. One tick for all links,
at an eighth of the served viewers' sends, still missed 37 in nine seeds, nearly all on lossy links.

**Cost.** While the teacher writes, the waiting students take one send for every four to the served ones, and those on lossy links three times their share. Clean links get events every 720 ms or more. Once waiting students outnumber the
served viewers three to one, clean links get events only every 2 s, so a stroke can be 2.5 s late there. A waiting joiner loads the board.
