# A replaced teacher's client changed slides and ended the class

**Found by** two independent, model-run tests, of a record of clients and of the connectors.

**How it showed.** A Go client's slow upload finished 6 s after its session had been replaced, and overwrote the successor's acknowledged slide. After
`PhaseEnded`, `EndClass` ended the successor's class, and `SetMuted` returned nil.

**Cause.** Only the browser's uploads named their session, and only two of the Go client's HTTP calls looked at the phase.

**Fix.** Every HTTP write of both clients names its session, the class's end included, and floor control refuses an older one. A check of the phase alone
would have missed a device that has not yet learned of its replacement.

**Cost.** A repeated `EndClass` can return `ErrClassEnded`. An end's log entry and audit record have one more field.

**Tests.** `TestReplacedGoClientChangesNothing`, `web/test/teacher-session.test.ts`.
