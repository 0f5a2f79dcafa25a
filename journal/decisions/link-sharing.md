# Several parents on one link

## Problem

After a region was cut off, video returned after up to 6.1 s on real processes, where T15 allows 3. The guess was that the new parent starts
without the link's capacity, loss and layer. That was wrong: subscriptions already carried all three. Traces of the slowest viewers showed two other causes.

1. Copies of the speakers' audio took 700 to 860 kbit/s of a 1 Mbit/s link, with or without a fault. [repair.md](repair.md) has that part.
2. Every parent behaved as if the link were its own. A trial, a handoff or a parent that no longer heard its child doubled the load. The
   queue then made the new primary look late, which started a trial of a third parent. One client had three senders at 409 kbit/s each on a link of 443.

## Each change

Simulated: `classroom-bench sim journal/experiments/source-selection-lossy.yaml --seeds 48`, which has only lossy links and a fault every 7 s.
Each pair of rows differs only by the change named. Other work landed between pairs. A difference under 10% is noise. The columns are the percentages of
the teacher's frames lost, of speech lost on wide and on narrow links, of narrow handoffs with a skip, and of the teacher's video frozen, then the number of about
4,000 returns of video that took over 3 s.

| Change | Teacher | Wide | Narrow | Skips | Frozen | Over 3 s |
|---|---|---|---|---|---|---|
| Before | 0.016 | 0.064 | 0.50 | 10.8 | 3.8 | 30 |
| A node that hears no peer stops its repairs; a publisher drops the old core's queue and counts its other connections' bytes; a lossy link's estimate falls by half at most; fewer timers in the selection | 0.012 | 0.062 | 0.41 | 8.4 | 3.7 | 31 |
| Also: the subscription carries the audio's rate and the least delays, and the estimate does not rise for 2 s | 0.014 | 0.042 | 0.45 | 8.4 | 3.5 | 31 |
| Before | 0.017 | 0.038 | 0.40 | 8.6 | 4.2 | 38 |
| A backup takes a quarter of the link, and in return sends the speakers at once on a wide one | 0.016 | 0.026 | 0.39 | 7.9 | 4.2 | 42 |
| Before | 0.015 | 0.030 | 0.35 | 7.4 | 3.6 | 28 |
| A backup sends no probes; a frozen picture resumes from its last frame or a newer keyframe | 0.014 | 0.024 | 0.33 | 6.2 | 3.5 | 24 |
| Before | 0.017 | 0.023 | 0.29 | 6.5 | 3.7 | 34 |
| A backup repeats the audio that is about to expire | 0.011 | 0.010 | 0.34 | 6.4 | 3.9 | 29 |

The last change matters most for T13. Of 2,000 viewers on bad links whose relay dies, the teacher's frames of the next 4 s played for 99.87% without copies and
99.97% with them.

## Tried without gain

| Option | Result |
|---|---|
| Count the hold time from the first sign of a defect, not from the challenger's first heartbeat | Narrow speech late on stage: 2.4 to 3.0% |
| Ask for every voice as soon as the primary lacks the teacher's video | Narrow speech lost: 0.65 to 0.77% |
| Ask a lossy link's challenger for the teacher only, until it takes over | Wide speech lost: 0.062 to 0.090% |
| Ask for every voice on a wide link, with no limit on the rate | Two senders kept a queue of 340 ms for a second after a mistaken trial |
| Ask for every voice on a narrow link too, within the quarter | Narrow speech lost: 0.39 to 0.45% |
| Drop a track's late frames at its next keyframe | Frozen: 3.46 to 3.38% |

## Speech against the picture

`experiments/late-picture-reservation.patch` lets a late lowest layer go before the speakers' copies.

| | Wide | Narrow | Wide handoffs with a skip | Frozen | Over 3 s |
|---|---|---|---|---|---|
| Without | 0.028 | 0.36 | 0.6 | 3.3 | 22 |
| 35% of every link | 0.038 | 0.65 | 1.2 | 2.1 | 5 |
| Only of links that carry video | 0.041 | 0.40 | 1.3 | 2.1 | 6 |
| Only behind the audio that is about to expire (the patch) | 0.029 | 0.35 | 0.5 | 3.1 | 17 |

Each picture is bought with speech, and T6 allows skips in 1% of handoffs. The design puts the speakers first, so none of these is in the product.

## A region that is cut off

The teacher sends audio to an isolated core too, so that region's relays lack only the speakers, the video and the events. Their viewers still tried the
standby for the teacher alone, and each burst of loss restarted the hold time.

Simulated: `classroom-bench sim journal/experiments/lossy-region-cuts.yaml --seed 1000 --seeds 32`. The columns are the percentages of speech that the affected
viewers lost, then how many of 4,540 returns of video took over 2 and 3 s. Each row includes those above it.

| Change | Wide | Narrow | 2 s | 3 s |
|---|---|---|---|---|
| Before | 0.103 | 0.72 | 53 | 22 |
| A wide link asks for every voice at once, and no burst restarts the hold time | 0.023 | 0.36 | 43 | 24 |
| Speech expires with the queue counted, and a relay without new frames starts no cached picture | 0.015 | 0.33 | 41 | 17 |
| The reservation for the teacher's picture ([repair](repair.md)), and fewer heartbeats from idle cores | 0.013 | 0.25 | 29 | 5 |
| A narrow link asks for every voice too, and an audience's picture gets 45% of the link after 1.4 s | 0.011 | 0.24 | 21 | 5 |
| Rejected: the same 45% on stage | 0.013 | 0.28 | 15 | 1 |
| Longer ticks up to 25% loss; the teacher's copies before any video; the same rules between cores | 0.020 | 0.27 | 24 | 5 |

The rejected row raised late speech on narrow bad links from 1.5 to 2.7%, and handoffs with a skip from 6 to 9%.

So T15's two maxima are still missed once or twice in 1,000 samples on lossy links. The traced video misses are listeners on stage or in a handoff at 0.5 to 1.1 Mbit/s,
and audience links near 0.8 Mbit/s during seconds of 45 to 55% loss. A speaker is heard after up to 1.4 s where a burst meets the subscription.

## What the checker counts

- A speaker must be heard again at every listener, not only at the teacher. In the audience the second counts from when playout reaches the fault.
  Counted from the fault itself, a listener at 900 ms fails for any 80 ms of lost speech, which T1 allows. In the last run above, 56 of about 12,500 samples
  miss by that count, and 14 by the one in use.
- The wait for video counts in full. It gives no sample only if the link carried no video just before the picture returned, nor at any time after the 3 s.
  A picture that had been still for 500 ms at the fault is excused, and counts in T2.
- In a fault's window every enforced target decides, except those that T11 to T15 replace.

## Results

Measured on 8 shared CPUs with `classroom-bench run scenarios/NAME.yaml --viewers N --seed S`. Four figures are for clean / fair / poor / bad links.

| Scenario, viewers, seed | Result |
|---|---|
| `region-isolation`, 300, 21 | Fails. Video returns to the affected within 1.3 / 2.2 / 1.8 / 4.4 s, and to one bad bystander after 7.6 s. Speech in single windows: 99.894% wide, 99.42% narrow |
| `region-isolation`, 300, 22 | Fails. Video within 1.2 / 2.0 / 2.2 / 2.5 s. Speech in one window: 99.892% |
| `node-faults`, 300, 21 | Fails T15 only: 99.76% of the teacher's frames for the affected on bad links |
| `rolling-restart`, 300, 21 | Passes, with no frame of the teacher lost on clean links |
| `relay-loss`, 880, 21 | Inconclusive (late generator). Only the bystanders' T5 missed |
| `cold-reconnect`, 880, 21 | Inconclusive (late generator). The bystanders' T5 and student video missed |

The long freezes that were traced in the simulator are on links of 0.7 to 1.4 Mbit/s with a third lost, where the speakers' copies leave video under
200 kbit/s with or without a fault.

Measured likewise, with 300 viewers, during and after the changes for [a region that is cut off](#a-region-that-is-cut-off). No generator was late.

| Scenario | Commit, seed | Result |
|---|---|---|
| `region-isolation` | near 55bc227, 31 | Fails: video after 3,984 ms on one bad link; two rows of audio in single windows |
| | near 7209206, 32 and 33 | One passes. The other loses 0.84% of narrow speech in one window |
| | 1b72b51, 35 to 37 | Two pass. In one a speaker is heard after 1,168 ms |
| | 04df050, 38 to 40 | All fail: video after 3,238 ms; video after 3,300 and 6,881 ms; in single windows, 99.70 and 99.85% of the teacher on bad links, and 99.48% of narrow speech |
| `node-faults` | near bb5234e, 34 | Passes |
| `rolling-restart` | 04df050, 41 | Passes |

Between the last row of that section's table and 04df050, simulated returns of video over 2 and 3 s rose from 24 and 5 to 42 and 10. Neither the longer interval
between late pictures nor the catch-up's priority causes that. The credit for late pictures and the teacher's added copies are untested suspects.
A wide speaker's copy for the isolated core halved the speech lost on wide links again, to 0.011%.

`TestFailoverScenarios` still depends on its seed. At its sizes, seeds 101 to 112 fail 2 of 12 runs of `node-faults` and 5 of `rolling-restart`. Most are one lossy speaker,
counted once for each listener. Two were a fault of the product, `regressions/return-to-restarted-core.yaml`, which froze every picture for a second.
