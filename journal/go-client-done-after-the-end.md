# The Go client's `Done` stayed open after the class

**Found by** an independent, model-run reading of the clients, and shown by the test below.

**Symptom.** A program that waited on `Done`, as documented for the end of a session, waited for ever after the class's end or a dismissal. `Err` was nil.

**Cause.** Both followed only `Close` and failures.

**Fix.** `Done` closes after the callback for `PhaseEnded`, and `Err` is then `ErrClassEnded`. `GetStatus` works until `Close`, as before.

**Cost.** A program that takes any `Err` for a failure must now except that one.

**Test.** `TestDoneClosesAfterTheCallbackForPhaseEnded`.
