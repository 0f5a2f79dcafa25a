# The Go client could not end a class after its token expired

**Found by** an independent, model-run reading of the fixes to requests and the class lifecycle.

**How it showed.** `EndClass` and the slide calls got 401 in a session that still ran.

**Cause.** The client ignored `session_token`.

**Fix.** After `invalid_token` it repeats the call with the session token. Using only that would fail after 24 hours for a longer-lived join token.

**Cost.** One refused request for each such call.

**Test.** `TestTeacherEndsTheClassAfterTheJoinTokenHasExpired`.
