# Nobody heard a speaker whose class clock was ahead

**Found by** the swarm: seed 71100298 at intensity 5 failed `converged_video`.

**How it showed.** Simulated: over 10 s after the last fault, cores still refused two speakers' frames, and 69% of speech arrived. After a step of 400 ms
of a relay's clock, a newly promoted student was not heard at all.

**Cause.** A client follows a forward step of its parent at once, but slews back at 2%, which keeps playout smooth. Capture times came from that clock,
and a core refuses a frame that is over 100 ms ahead. A lead of 500 ms thus silences a speaker for 20 s.

**Fix.** A student's capture times lead the measured offset by at most 50 ms. Playout slews as before.

**Rejected.** Stepping the clock back would restart playout. The teacher is unchanged, because its stamps and frames must share one clock.

**Cost.** If the measured offset falls during a turn, the frames of that interval get nearly one capture time.

**Test.** `TestSpeakerIsHeardAfterARelayHasAdvancedItsClassClock`.
