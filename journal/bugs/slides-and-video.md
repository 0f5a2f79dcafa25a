# Slides freeze the video on a link that just carries it

**Found by** an independent, model-run check of clients' records: at 760 kbit/s without loss, with a new slide every 8 s, the video was frozen for over 10% of the time.

**Cause.** A shown slide that was not prefetched took half of the video's budget, and the choice of the layer ignored that.

**Failed attempt.** A quarter ends the freeze, but narrow links then wait over 15 s for the slide, which fails two other tests.

**Fix.** A slide reserves the rate that its deadline needs, up to half of the budget, and video is chosen from the rest. The next slide's deadline
assumes that a page lasts as long as the previous one. Before, narrow links got that slide at 48 kbit/s, and lagged a whole page behind.

`scenarios/recording.yaml` sends 150 KB every 9 s. Measured on real processes on three CPUs, one run each:

| Rule | `slides_per_page_turn` (limit 0.99) | Teacher's video frozen, fair / poor links | Speakers' video frozen, fair / poor |
|---|---|---|---|
| Before | 0.987 | 0.9 / 1.4% | 2.9 / 9.4% |
| Video leaves half to a missing shown slide | 0.987 | 0.6 / 1.4% | 4.8 / 12.7% |
| The same with three quarters | 1.003 | 5.6 / 2.1% | 7.7 / 9.1% |
| **Half, also for the next slide's deadline** | 1.000 | 1.2 / 1.7% | 3.2 / 15.6% |

The speakers' video pays for it while pages turn that fast.

**Test.** `TestSlidesFreezeNoVideoOnALinkThatJustCarriesIt`.

## A new parent started over

Seeds 61001 and 61002 still had 0.987. A trace of each transfer showed that the missing slides belonged to one or two speakers on lossy links
of 430 to 620 kbit/s. There, 150 KB take about as long as the page lasts, so lost time is never made up. Two rules lost time:

1. Each promotion, demotion or failover restarted the image. One student began a slide three times. The client now combines the fragments of all
   parents, and its request lists those that it has. It sends a bitmap, because up to 50 fragments are unacknowledged on such a link.
2. Until a parent had seen a page turn, the next slide had no deadline, and got as little as 48 kbit/s. The time on the shown page now estimates its duration.

Measured on real processes on three CPUs, with tracing, one run each (61001 / 61002):

| Rule | `slides_per_page_turn` | Missing slides | Teacher's video frozen, poor links |
|---|---|---|---|
| Before | 0.977 / 0.9898 | 7 / 5 | 3.4 / 4.7% |
| Resumption | 0.9898 / 0.992 | 4 / 4 | 4.9 / 4.7% |
| **Both** | 0.995 / 0.992 | 2 / 4 | 6.4 / 6.2% |

Without tracing, on six CPUs, seeds 61001 to 61003 pass with 0.997, 0.992 and 1.000 (one run each). One more missing slide would fail 61002.
In the traces, one student of each seed, below 500 kbit/s, still misses slides and gets others after their page. A larger share would freeze the video, as above.

**Tests.** `TestNewParentResumesAnIncompleteSlide`, `TestNextSlideHasADeadlineBeforeTheFirstPageTurn`.
