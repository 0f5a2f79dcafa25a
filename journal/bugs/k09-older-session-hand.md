# An accepted hand was not raised

**Found by** an independent, model-run test of the clients.

**How it showed.** A student used a second device, and returned to the first one 155 s later. `RaiseHand` succeeded, and the teacher saw
no hand.

**Cause.** Cores forget a newer session, and floor control does not. It accepted the older session's request as one that had preceded the
newer session's.

**Fix.** That request gets the new outcome *replaced*, which ends the session. A refusal would be wrong, because an earlier copy may have
taken effect. An ordered request of a session that floor control has discarded, which had no answer, gets it too.

**Cost.** The student has to join again. The protocol has one more outcome.

**Test.** `TestOlderSessionIsDismissedWhenItsHandCannotCount`.

A later fix took any open visit of a newer session as proof that the older one was replaced. An independent, model-run test of it showed that a dead relay's
visit then dismissed the student's only session for good. Only a recorder that still reports counts now (`TestVisitAtADeadRelayReplacesNoSession`).
