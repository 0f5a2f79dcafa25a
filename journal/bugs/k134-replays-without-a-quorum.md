# K134: Replays and rewinds pause without a quorum (open)

**Found by** a review of eased tests, which suggested a lease.

**Cause.** Each request of a replay needs the class's record from the last 2 s, and its bans. Floor control has both.

**Why no fix keeps the other promises.** A gateway that gets no answer cannot tell a lost quorum from a partition behind which an unpublishing, a ban or an erasure has just been confirmed. Asking single replicas
does not help: if it reached a majority of them, it would have its answer. So a gateway that serves for a time L without an answer can serve a refused student for L.

A lease only moves that cost. Each of those writes would have to wait for every gateway, or for L, so one dead gateway would delay each ban in a recorded class, and each unpublishing, by the longest outage that replays are
to survive. A lease that is short enough for a ban covers an election, which a request already outlasts. Closing a recording on time is a promise about access, so it wins. No code was tried.

**Test.** `TestOpenReplayGoesOnWithoutAQuorum` is expected to fail.
