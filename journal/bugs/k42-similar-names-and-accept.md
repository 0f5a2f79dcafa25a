# Similar names did not conflict, and an acceptance had the wrong error

**Found by** independent, model-run tests of floor control and of the clients.

**How it showed.** `Physics 7A` was created beside `Physics 7 A`. `AcceptInvitation` returned `ErrNotInvited` after the class's end.

**Cause.** The comparison normalized spaces and apostrophes, but kept them. The client treated every phase but the stage alike.

**Fix.** The comparison removes them, except for older log entries. The call returns `ErrClassEnded`.

**Cost.** `Room 1 11` and `Room 11 1` cannot run at once.

**Tests.** `TestNamesThatDifferInASpaceOrApostropheConflict`, `TestWritesReachTheRightClassOfAReusedName`.
