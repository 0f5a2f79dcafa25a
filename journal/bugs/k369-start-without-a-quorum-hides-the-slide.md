# K369: A class that starts without a quorum has no slide

**Fixed later.** The start's attestation now names the page ([decision](../decisions/first-page.md)). The rest of this entry is from before that.

**Found by** an independent, model-run record of clients under faults.

**How it shows.** Three of five floor nodes died, and the teacher started a scheduled class. Students got audio, video and the board, but not its slide until the quorum returned.

**Cause.** Nodes withhold every slide's key until the log has `EventStart`. Clients show the board from the attested start on.

**A fix that was reverted.** Nodes also sent the key of every page that was current from the `Index` of an unconditional attested start on. That `Index` is only what the starting session knew.
The page turns of a tablet or an earlier session could commit between it and `EventStart`, and then released the keys of the pages that they passed.
An independent, model-run test showed that on real processes in 4 of 4 runs with that order, against 0 of 2 without the change. Revealing a hidden slide is worse than a missing one.
The opposite order reveals them with or without the change: [K387](k387-start-overtakes-page-turns.md).

**Not tried.** Sending only the key of the page that is current at exactly `Index`. That can be a page that the tablet has already left. Naming the confirmed page in the attestation changes the wire format.

**Tests.** `TestStartWithoutAQuorumDecryptsOnlyTheShownSlide` is expected to fail. `TestStartBehindAnUnansweredPageTurnDecryptsNoSlide` and the case "turns commit first" of
`TestStartRevealsNoSlideThatAnotherSessionHasPassed` check that no other key is sent. The latter fails with the reverted change.
