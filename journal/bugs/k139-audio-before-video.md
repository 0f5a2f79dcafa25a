# K139: Speech yielded to overdue video and to a longer tick

**Found by** an independent, model-run review of the journal against the brief, which says that audio is never refused for video. All figures are simulated.

**Send order.** Since 47c696ce, a frozen picture overtook the copies of speech that was about to expire, and video had its reservation on links with 160 kbit/s to spare in place of 200.
Both are undone. In a backlog on a full link, 123 of 6,000 frames are now late in place of 159. In whole lessons the gain is within the noise: narrow speech on bad links went from 99.904 to 99.871%
in `experiments/hands-on-bad-links.yaml` (8 seeds), and from 99.882 to 99.925% in `lossy-phones.yaml` (12 seeds). Those runs include the changes of K132.

**The tick.** A saturated relay served every clean viewer each 180 ms. Such a batch of the top layer makes audio late when the link narrows. That tick now has the limit of 22 KB that the tick of 160 ms has,
so a larger layer keeps 120 ms until it is shed. With saturation forced in `cap-cut-deep-queue.yaml` (12 seeds), the teacher's audio was 99.50% on time before, and now meets its limit of 99.9%.

**Cost.** A saturated relay sheds layers of over 1 Mbit/s sooner; by how many viewers was not measured. [The earlier entry](failover-on-lossy-links.md) found that the old order halved the
waits of over 3 s for video after a failover, so T15's row for video will fail more often on narrow links (K54). The teacher's picture on bad links was frozen 2.1% of the time in place of 2.0%.

## Speech had fewer copies beside video

After that, 123 of those 6,000 frames were late beside video, and 48 without it. The guess was that shards occupy the link when a burst calls for copies. The cause was a rule:
on a narrow link, a speaker's frame was owed a miss rate of 0.5% ahead of video, and got the copies for 0.1% only from what video left.

**Fix.** Speech has the same miss rates on every downlink, ahead of video. On stage, video's reservation begins only after a freeze of 2.2 s, as it did on wide links.
Now 25 frames are late beside video and 34 without it. [The handoffs' entry](k140-handoffs-on-narrow-links.md) has whole lessons, and the options that gained nothing.

**Cost.** In that backlog, 115 of 600 video frames arrive, in place of 291. In `teacher-video-lossy-downlink.yaml` (8 seeds), the picture is frozen for 36% of the time in place of 27% (K59).

**The floor for video.** The test's predecessor required 16 of 30 video frames, and that check had been lost. It is back as `TestOverdueVideoAdvancesBesideABacklogOfSpeech`, and is expected to fail under K59.
By calculation, those frames take about 80 of the link's 620 kbit/s. That is one copy of each speaker's frame, whose lack multiplies the misses by nearly three at 35% loss, where the test allows 1.5.
Giving the stricter rate only to frames older than 500 ms delivered 235 video frames, but 50 late ones of speech against 28.

## Audio at the end of a batch (K55)

This is [now fixed](downlink-collapse.md). On a wide link, a batch ends with its audio, because only the last datagram of a segmented send may be short. A link that narrows drops that end, and the longer the tick, the more of it.

The best earlier attempt, a patch, starts a batch of over two shards with the teacher's audio, beside its smallest shard, and padded to the size of the others. The teacher's lost frames, in percent (16 to 32 seeds):

| Option | `downlink-collapse.yaml` | `cap-cut-deep-queue.yaml` | Verdict |
|---|---|---|---|
| Before | 0.46 | 0.08 | |
| Audio always first, in a send of its own | 0 | 0.04 | Two sends for each tick |
| First only in a batch with a repair | 0.27 | 0.08 | Too late |
| All chunks first, without a shard | 0 | 0.06 | 2.5% more bytes, and video stalled when the MTU fell |
| The patch | 0.005 | 0.05 | Fails T18 |
| The patch, from 5 shards; from 7 | 0.08; 0.19 | | Fails T18 |
| The patch, with a send of its own where padding exceeds 1/16 of the batch | 0 | | At T18's limit, with more sends |

The patch raises a clean viewer's bytes per byte of media from 1.157 to 1.170 in `bench.yaml`, but from 1.21 to 1.27 in `two-viewers.yaml`, against T18's 1.25. So it is not in the product.
A send of its own without padding would keep both promises. Its CPU time on real relays was not measured, and that is the next step.

## Strokes beside speakers (open, K55)

`speaker-audio-behind-strokes.yaml`, 16 to 24 seeds: the speakers' frames that are lost, in percent, against T1's 0.5.

| Build | Lost |
|---|---|
| Before | 0.83 |
| Before, without any video | 0.72 |
| **Kept:** the fix above | 0.62 |
| Before, with a tenth of the link for events in place of 60%, and their copies last | 0.49 |
| That, with 60% again once the oldest event is 1.5 s old; 1 s old | 0.49; 0.64 |
| The fix, with that tenth until 1.3 s | 0.56 |

The smaller share was dropped. It does not clearly meet T1, and one of its variants lost two events, which breaks a safety row (T10): no other build lost any.

**Tests.** `TestSaturatedWorkerKeepsTheUsualTickForALargeLayer` and `TestFrozenVideoYieldsToABacklogOfSpeech`.

## The cost of all media fixes

Three alternating runs of `classroom-bench run scenarios/relay-load.yaml` on an idle machine with 32 AMD EPYC CPUs, built with the profile. All six passed. The table has the CPU seconds in 24 s with 1,000 viewers, as the median and the range.

| Process | `4a4d6b9f` | `29d3da0e` | Ratio |
|---|---|---|---|
| Relay | 6.73 (6.72 to 6.81) | 7.69 (7.45 to 8.24) | 1.14 |
| Core | 1.11 (1.09 to 1.11) | 1.14 (1.13 to 1.16) | 1.03 |
| Floor node | 0.51 (0.46 to 0.52) | 0.55 (0.52 to 0.55) | 1.08 |
| Gateway | 0.78 (0.70 to 0.83) | 0.91 (0.85 to 0.94) | 1.17 |

The relay's peak memory is unchanged. The runs do not show which fix costs the most.
