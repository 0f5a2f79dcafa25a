# K311: Waiting students on lossy links got events up to 12 s late

**Found by** an independent, model-run test of full relays on real processes.

**How it showed.** At 20% loss, 18 of 28 waiting students got a stroke over 4 s late, and some missed a whole quiz.

**Cause and fix.** The table has the delay of strokes for 40 waiting students in `classtest`, at 20% loss for 60 s (simulated, one run each). Each row adds to the one before.

| Rule | p99.9 | Maximum |
|---|---|---|
| Before | 13.0 s | 15.3 s |
| A repair no longer waits for the event tick, and the silence between two pings is no absence | 4.8 s | 6.3 s |
| Acknowledgements are immediate, which shortens the timeout by 230 ms | 4.5 s | 5.3 s |
| Events that aged over 1 s in the tick are no longer catch-up data, which gets no copies | 3.0 s | 3.8 s |

On real processes, the original script's maximum fell from 12.5 s to 3.2, 4.8 and 4.1 s in three runs, and the p99 from 6.4 s to at most 2.4 s. So two runs still failed that script's 4 s, for one student of 28.
In the simulated traces, what remains is a tick of up to 2 s, until the relay has measured the loss, and four or more losses in a row, which no rule bounds.

**Cost.** A waiting student is sent 2.2 datagrams a second in place of 1.7 at 20% loss, and 2.7 in place of 1.8 at 40%. A clean link gets no more, but each send causes a further visit without one.

**Test.** `TestWaitingStudentsOnLossyLinksGetEventsInTime` requires under 4 s, and marks the promised 2 s as an expected failure.

**Closed** by the [overload controller](../decisions/overload-controller.md). The tick is now at most 960 ms, or 640 ms on a lossy link, and a repair follows every 160 ms. The test requires the promised 2 s.
