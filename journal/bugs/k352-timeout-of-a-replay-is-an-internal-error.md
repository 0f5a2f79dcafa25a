# K352: A replay's file whose read timed out was an internal error

**Found by** `TestEveryFileIsWholeOrUnavailableWhileARecorderIsSilent`, under the race detector on saturated CPUs, where one run took 112 s.

**How it showed.** A read that passed its 20 s returned a bare "context deadline exceeded". By reading, the gateway answered that with 500, and not with the 503 that asks for a repetition.

**Cause.** The read of a file looks up the index in a cache, which returns the error of an expired context itself.

**Fix.** Every lookup in the library's caches reports a timeout as `ErrUnavailable`. It was not run on real processes.

**Test.** `TestReadThatTimesOutIsUnavailable`.
