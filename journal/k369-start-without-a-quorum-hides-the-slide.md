# K369: A class that started without a quorum had no slide

**Found by** an independent, model-run record of clients under faults.

**How it showed.** Three of five floor nodes died, and the teacher started a scheduled class. Students got audio, video and the board, but not its slide until the quorum returned.

**Cause.** Nodes withheld every slide's key until the log had `EventStart`. Clients show the board from the attested start on.

**Fix.** A node also sends the key of a page that is current from the `Index` of an unconditional attested start on, which is when a client shows that page.
Two conditions are stricter than the client's, to keep [K114](k114-unshown-pages.md):

- A page that becomes current in the epoch of a later session of the teacher stays encrypted until that session has taken over the start.
- A start with `Index` 0 reveals nothing. That teacher had no state, so a node's current page may be one that the teacher has already left.

**Cost.** No format changes. A teacher who starts without any state, or behind an unanswered page turn, still has no slide until the quorum returns.

**Tests.** `TestStartWithoutAQuorumDecryptsOnlyTheShownSlide` fails without the fix. `TestStartBehindAnUnansweredPageTurnDecryptsNoSlide` and
`TestAttestedStartShowsOnlySlidesFromItsIndexAndEpoch` check that no other key is sent. The original script on real processes passes.
