# K145: Bugs had become guarantees

**Found by** an independent, model-run review of the tests that changed between two releases.

**How it showed.** Twelve misses had left the known issues for a section of the guarantees, and their tests asserted the miss.

**Cause.** An argument that two histories look the same was taken to end a bug. It only shows that the bug may have no fix.

**Fix.** The section is gone. Each miss has a test of the right behavior that is expected to fail, beside the test of today's safe behavior.
[K136](k136-speakers-without-a-quorum.md) has the stops. These are the others, and the product has not changed for them:

| Miss | Why it remains | Expected failure |
|---|---|---|
| A viewer whom a partition keeps from a release hears the speaker for up to 1.5 s | No fix is possible. That viewer cannot tell the partition from a loss of the quorum, in which speakers must stay on. The release could wait 1.5 s for its stamp, but the speaker would be heard just as long | `TestViewerWhoLacksAReleaseStopsTheSpeakerAtItsStamp` |
| A WHEP player that reads `/events` can show video before an earlier stroke | No fix is possible for a player that acknowledges nothing. Behind a proxy, the gateway sees the same whether or not the player has the event | `TestVideoWaitsForEventsThatTheNetworkDelays` |
| A speaker who rejoins can lose the slot to an old request to leave | A node held the new session's visit for a second. It now reports a speaker's at once (`TestLeaveOfAReplacedSessionSparesASuccessorInItsFirstSecond`), for one more log entry. The rest has no fix. Until that report arrives, floor control has the same messages as without a rejoin, and T11 then requires it to accept the request | `TestLeaveOfAReplacedSessionSparesASuccessorThatIsCutOffFromFloorControl` |
| `status` exits with 0 for an unreachable public `webrtc_address` | From inside, a NAT's address looks the same. An exit code of its own was not tried | `TestFaultStatusNamesAnUnreachablePublicWebRTCAddress` |
| A damaged JPEG in a PDF gives a wrong slide without a warning | No fix is possible. JPEG has no checksum, so the damaged image is another valid one | `web/test/slide-upload.test.ts` |

A removal that lasted until a minute after the return of cut-off cores [is fixed](k21-exclusions-in-empty-classes.md#the-same-with-cut-off-cores).
