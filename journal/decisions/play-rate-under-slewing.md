# The play rate while a publisher's clock slews

**Problem.** `observed_rate_violations`, a safety row, failed in one to four of some thousand runs of 50 frames in three [large runs](../measurements/evening.md). The hosts had stalled those
generators for 68 to 248 ms.

**Wrong guess: the stalls alone.** After a stall, the player advances by at most 40 ms. Fifty frames at the rate 1.24 then take at least 766 ms, and the check allows 760.
Neither a real generator that was stopped for 20 to 200 ms once a second (1,183 runs, measured) nor stalled simulated clients failed.

**Cause.** The player moves along class time, and a publisher's class clock slews by 2% after a disturbed measurement. Its frames are then 19.6 or 20.4 ms apart on average, but still
hold 20 ms of sound. The rates 1.24 and 0.81 became 1.265 and 0.794, which T6 forbids. The check's tolerance hid that unless a stall used it up as well. So the product was wrong.
The large runs kept no trace of their frames, so it is inferred that this was their cause. Run 18's failure fell in a second without a late timer, which this does not explain.
Three further real runs of 200 s, with every process stalled at random, had no violation. A failed row now reports how long its 50 frames took.

| `TestPlayerKeepsItsRateThroughStallsAndClockSlewing` (simulated) | Violations before | After |
|---|---|---|
| Stalls of up to 250 ms | 0 | 0 |
| Slewing, with stalls of up to 30 ms | 0 | 0 |
| Slewing, with stalls of up to 60, 100 and 250 ms | 5 in 1,975 runs | 0 |

**Decision.** At the two extreme rates, a cursor's speed follows the distance to the next frame, so each frame lasts its duration divided by the rate. Nothing changes
while frames are 20 ms apart. The check is unchanged.

Rates of 1.224 and 0.817 would be simpler, but every catch-up on stage would take 6% longer. Slewing by 0.5% would leave a clock wrong four times as long. Neither was built.

**A further search for run 18's cause.** Without any stall, the listener's own clock slewed by up to 50 ms, and up to 40% of the frames came late, after repairs of 20 to 250 ms each.
None of over 150,000 runs of 50 frames violated the rate (simulated). `TestPlayerKeepsItsRateThroughRepairsAndItsOwnClocksSlewing` keeps a part of them.
