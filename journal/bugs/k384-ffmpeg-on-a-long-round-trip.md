# K384: ffmpeg could not publish over a round trip above 100 ms

**Found by** a run of `TestWHIPFromFFmpegKeepsItsInitialBurst` whose processes were paused for 200 ms every 5 s.

**Symptom.** ffmpeg 9.0.2 sent about 4 s of media in a minute. Behind a delaying proxy it did so at round trips of 120, 200 and 400 ms, and not at 20 and 80 ms (real processes, one run each).

**Cause.** The gateway repeated every DTLS flight after 100 ms, because ffmpeg ignores the first. A trace showed that the slow ffmpeg waited for an incoming packet before each one that it sent.
That a repeated flight after its handshake puts its socket into that mode is inferred from the threshold and from the fix. The first guess was the catch-up of `-re`, which did not reproduce it without WHIP.

**Fix.** On a publisher's UDP path, the gateway sends no datagram of the handshake for 1 s after its Finished message. ffmpeg then published at all five round trips.

**Cost.** If a publisher's handshake loses its last flight in either direction, it connects after 1.7 s instead of 0.1 s.

**Limit.** By the same inference, ffmpeg still slows down if its own last flight is over 1.5 s late. That was not tried. If that flight is lost, ffmpeg never connects: [K388](k388-ffmpeg-loses-its-last-flight.md).
The cost above holds only for a publisher that repeats it.

**Tests.** `TestGatewayWaitsASecondForAPublishersLastFlight`, which fails without the change, and `TestOnlyTheLastFlightIsNotRepeatedWithinASecond`. No test in the repository runs ffmpeg behind a delay.
