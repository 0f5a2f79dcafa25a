# Joiners never finished a large page, and a client never caught up

**Found by** independent, model-run tests of the cores and relays and of narrow links, and by [the work on catching up](../decisions/catch-up.md).

## Transfers that restart

With a shown page of 12 MiB that kept changing, and a join every 2 s, few joiners or none had the page after four minutes. Each joiner got
its own encoding, and above 64 MiB the cache released encodings that had readers.

Joiners of a page over 1 MiB now share one encoding, and each gets the page's later events after it. All six joiners load it in 45 to 62 s,
about as without later joiners. An encoding also stays while its reader waits behind a backlog of events, and a checkpoint no
longer encodes a page that is far too large for it. A page's size counts the strokes that a clear has removed: an independent,
model-run test showed the restarts again on a cleared page. It also showed that each page turn restarted a transfer, which now only pauses.

| Rejected | Reason |
|---|---|
| Never release an encoding that has readers | Slow readers would keep every later joiner waiting |
| Resume from the fragments that the client has, or share equal fragments | A permanent erasure moves every later byte |

## Events that never arrive

`small-event-backlog.yaml` at 180 strokes a second failed 3 of 160 seeds. In two of them the viewer stopped at one event for good. An old event
waited behind the shown page, while new ones passed it in another queue without limit. Beyond 2,048 held events the viewer discarded
those that followed, although it had acknowledged them.

At most 512 new events now pass an old one, and a child that must discard an event reconnects. Giving old events priority in the
scheduler did not help, because the page was still ahead of them. Simulated, 1 of 160 seeds now ends 35 events behind, and none if the run lasts 60 s.

## Speech lost behind a page

After 6 s, the shown page took 60% of the link ahead of the speakers. It now keeps its 15%, and takes the rest only after their copies.
In `late-join-large-page.yaml`, speech on time rose from 88.3 to 99.7%. The page takes about a quarter longer. Giving it 60% ahead of only
the less urgent copies kept its speed, but lost 0.8% of the speech. `TestNarrowJoinerLoadsALargePageBesideSpeakers` now asserts T1.

## A wide link loaded no faster than 2 Mbit/s

An independent, model-run test needed 65 s for a shown page of 15 MB on loopback. A visit sends at most 24 fragments, and a clean viewer gets one in 80 or 120 ms.
A clean, wide link is now served every 20 ms while its shown page loads, unless the server lags. Larger bursts would leave a batch no room for the heartbeat.
Simulated, 3.6 MB take 3.8 s instead of 12.3 at 20 Mbit/s, and 6.9 s at 5 Mbit/s (`TestShownPageLoadsAtTheRateOfAWideLink`). The original case now takes 26 s. It costs more sends while such a link is full.

## A page behind a lossy policer

Swarm seed 64101372 at intensity 5 left a student without the board for 30 s. The reconnect was incidental. The student was on stage behind a policer of 507 kbit/s with 39% loss,
and the core sent 0.5 to 2.5 Mbit/s. An empty token bucket drops the largest datagrams, which are the page's.

**Cause.** A known policer that passed under a quarter of the offered bytes counted as a broken path, whose bound lasts a second. Random loss made that the usual case.
The test now discounts it, and the seed passes (`TestRandomLossDoesNotMakeAPolicerABrokenPath`).

**It is in part a regression.** That rule is as in a7ea9ab, but the page then had 60% of the link, and not 15%. Simulated, `board-behind-lossy-policer.yaml` run for 40 s, 60 students:

| Version | Students without the board | Speakers' speech on time, % |
|---|---|---|
| a7ea9ab | 1 | 62 |
| Before | 23 | 69 |
| Random loss is discounted (kept) | 13 | 69 |
| With that, a loss rate above 45% is also forgotten, or counts as an overflow | 17 to 23 | 63 to 68 |
| With that, the page also has 60% behind a policer | 1 | 36 |
| The page has 60% above 45% loss | 8 | 54 |
| A queue in place of the policer | 1 | 65 |

Of 120 further students, 37 lacked the board before and 29 now. In a run of 60 s, all have it. The rest stays open, because speech precedes the board. Each handoff starts a connection that must find the policer again.
The file lasts 32 s, and is an expected failure that shows on each of 8 seeds.

## A policer is forgotten at each handoff

`board-after-lossy-reconnect.yaml` failed 1 of 64 seeds after 778c5ece (seed 64101399), and none of 64 before. **That was no regression:** the build before 8f21e628 fails 2 of the next 128, in the same rows.

**Causes.** The student is on stage behind a policer of 406 kbit/s. Two rules were wrong:

- An overflow restores the loss rate of 1.5 to 3 s earlier. In a connection's first seconds that was 0, and not the rate which the client had passed on. The bound was then too low to count as a policer's, and lasted one second.
- A new connection inherited the capacity, but not its kind. The full bucket passed its probes, so it sent up to 7.7 Mbit/s until it had found the policer again.

**Fix.** The inherited loss is the first checkpoint. A report says that a policer bounds the capacity, the next subscription repeats that, and the new parent starts from that bound.
Simulated, `board-behind-lossy-policer.yaml` run for 40 s, 144 students. Differences under about 10 students are noise.

| Version | Without the board | Teacher on time, % | Speakers on time, % |
|---|---|---|---|
| Before 8f21e628 | 15 | 99.86 | 76 |
| Before this fix | 29 | 99.89 | 68 |
| That, with the schedule and the pacing of before 778c5ece | 32 | 99.81 | 76 |
| A repeated overflow lowers the bound by 15%; is detected with half the evidence | 26; 26 | 99.89; 99.90 | 68; 67 |
| The inherited loss alone | 22 | 99.93 | 79 |
| The inherited policer too, fixed for 6 s | 17 | 99.96 | 59 |
| **Kept:** both, and the bound grows at once | 19 | 99.95 | 76 |
| That, and no growth above 52% loss | 17 | 99.96 | 73 |

**Seed 64101399 still fails** in each of the six variants that ran it, and 2 of those 64 seeds fail with the fix. At 39% random loss, the detector needs 3 to 5 s even while the sender offers three times the policer's rate, and the page's
datagrams are the ones that an empty bucket drops.

**Cost.** One flag each in reports and subscriptions. After a handoff behind a policer, the estimate takes 3 s for each doubling.

**Tests.** `TestFirstOverflowKeepsTheAssumedLossRate`, `TestAssumedPolicerBoundsAProbedPeakUntilItExpires` and `TestNextParentInheritsAPolicer`.

## Still open

`late-join-large-page.yaml` fills its link. A trace shows no restart and no stall: the page of 900 KB gets about 120 kbit/s beside four voices, and so
takes about 50 s. Sending no video meanwhile lowered the frozen time only from 38 to 37% (5 seeds). Only a smaller encoding of points would help.

**Cost.** A person decodes and encodes such a page once more. Ordinary fragments keep their size.

**Tests.** `classtest/large_page_test.go`, `TestNewEventsPassAnUnacknowledgedOldOneOnlyUpToALimit`, and `overtaken-event.yaml` in `TestRegressionScenarios`.

## Video beside a large page

This was considered again, and nothing was built. The picture cannot simply start earlier, because no client may show a frame before the strokes that precede it.
What could keep that promise is a coarse first version of the page, with every stroke but fewer points. With the low audio layer, the page of 900 KB already loads within 30 s.
