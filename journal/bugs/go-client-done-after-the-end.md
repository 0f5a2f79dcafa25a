# The Go client's `Done` stayed open after the class

**Found by** an independent, model-run reading of the clients.

**Lead.** `Done` stays open and `Err` nil at `PhaseEnded`, although their comments and that of `ErrClassEnded` all spoke of the session's end.

**Attempt, reverted.** `Done` closed at `PhaseEnded`, with `ErrClassEnded`. That broke both programs in this repository that read `Err` after a class. A model-run
test saw 9 of 24 WHEP players get `disconnected` instead of `classEnded`, and the promise check would have recorded each end as a failure. Users' programs would break likewise.

**Outcome.** The released behavior stays. The comments now separate the client's stop from the phase, and name `WaitForPhase`.
