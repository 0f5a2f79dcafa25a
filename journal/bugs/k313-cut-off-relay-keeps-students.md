# K313: Students stayed at a cut-off relay while the others were full

**Found by** an independent, model-run test of full relays on real processes.

**How it showed.** A relay lost all other nodes. 4 of its 12 students were still in `ClassUnreachable` after 40 s. Their trials at a full relay gave them events, but no time attended. Its waiting students got nothing.

**Cause.** A full relay took over only from a closed connection, or by the chance of a heartbeat. A waiting student could not tell that its relay had no path ([K310](k310-waiting-requests-have-no-answer.md)).

**Fix.** `mustWaitAtChallenger` also holds if the primary answers without a path to the teacher that a full challenger has, and both show that again after 1 s.
No shorter fault, and none that both share, moves a viewer into a list. In the original script, all 12 students moved within 11 s.

The visits that the cut-off relay had not yet reported, up to 10 s, are missing until it returns. That is below `MaxReportDelay`, so the report is not marked.

**Tests.** `TestStudentsLeaveACutOffRelayForAFullOne` and `TestViewerMovesToAFullRelayOnlyForALastingFaultOfThePrimary`.

**Afterward.** The rule caused or worsened [K333](k333-slow-relay-is-left-for-a-list.md) and [K334](k334-waiting-outlasts-a-cut.md).
The fix also dropped a case of `TestFormerSpeakerWaitsAtAFullRelayOnceTheCoresStopServing`: full relays that repeat one heartbeat. That had stood for any full relay, which sent no heartbeats.
It now means a relay without a path, so the restored case expects the student to stay at the core until a relay has one, and then to wait there.
`TestViewerIgnoresAFullRelaysLateHeartbeatFromBeforeASharedFault` fails without `isBehind`, and `TestPrimaryThatMissesHeartbeatsBeforeItIsFullIsNotDown` if a full relay's missed heartbeats count.
