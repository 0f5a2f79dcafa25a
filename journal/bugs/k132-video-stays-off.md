# K132: Students had no video although link and relay could carry it

**Found by** independent, model-run tests of cores and relays (also as K220), by swarm seeds 44101608 and 44102354, and in lessons of five to seven minutes,
where single phones had no video for 100 to 170 s. All figures below are simulated unless they say otherwise.

## The viewer's own limit

`participant/video_limit.go` stops video behind a queue, and lengthens its backoff to 32 s, a wait of up to 96 s, whenever a trial builds a queue again.
That is right for students who [share a link](../decisions/shared-links.md). It also fired in three other cases:

| Case | Trace | Fix |
|---|---|---|
| Frames are late before the parent | Both swarm seeds: a transit time of 280 to 460 ms, with a queue of 1 to 3 ms on the viewer's link | The transit time is at most the last hop's round trip and queue, plus 40 ms |
| The relay lacks CPU time | After an overload, clean viewers waited for up to 97 s (measured) | An overloaded parent fails no trial, and a full one resets the limit |
| One phone on a narrow, bursty link | An invitation or a burst causes a first stop. The parent's own pacing then leaves queues of 80 to 170 ms, which failed two trials without one missed frame | The parent reports the bottleneck's rate, from the spacing of arrivals. A viewer whose traffic takes a third of it fails no trial |

The last row is the long freeze. In `long-lesson-on-narrow-links.yaml` it fell from 101 s to 12 s. The real lessons were not repeated.
Those links still freeze half of the time, which is K59.

| Tried and dropped | Result |
|---|---|
| Only the last hop's delay, without the frames' transit time | A full link drops most heartbeats. The shared link's test missed its limit in 10 of 192 runs |
| The viewer's share of one period, at 75% | A burst hides the bytes of a period, so 3 of 8 lessons kept a freeze of over 20 s |
| Any full queue of others' traffic stops video | 5 of 384 runs of the shared link missed, against 7, but one download would stop a lone viewer's video |

`TestStudentsBehindOneLinkKeepTheTeachersAudio` now misses its limit in 7 of 384 shifted runs, and did in 6 before.

## The sender's limits

- **Egress.** A relay counted its workers' copies in memory against `egress_mbps`, and gave each worker an equal share, although a class's home worker also serves the child relays.
  It now counts only datagrams for sockets, and applies the limit to the sum of all workers. `status` and placement read the same counter.
- **Layers beyond a batch.** A batch has 44 shards, so a viewer's tick limits its rate. The choice of a layer now respects that, and a batch that video fills is followed
  within 40 ms, or at once between nodes. A viewer thus gets layers of up to about 8 Mbit/s.
- **Large frames.** A block has 256 shard indexes, too few for 222 KB at 40% loss. The sender now repeats the indexes that are not acknowledged, and counts each once.

**A lead.** At first, a batch that slides filled also brought the next one forward. `TestSlidesFreezeNoVideoOnALinkThatJustCarriesIt` froze
for up to 840 ms in 23 of 24 runs. The guess was that slides reached the relay too soon, but two further students on wide links, who load them first, cause no freeze in 24 runs. It was not traced.

**Cost.** A report has up to two more bytes, and a block 33 more bytes of state. `lossy-phones.yaml` sends 0.2% more bytes on bad links, and the same on clean ones.
CPU time was not measured.

## Repeated downloads

Each download that built a queue failed a trial, so the third kept video off for up to 96 s. Other students' video stops within a second of the queue, and a download does not.
So a queue that outlasts the viewer's own video by 3 s now resets the backoff. A first version counted only a measured queue, and missed those of over a second, behind which no frame arrives in time.

In `video-after-repeated-downloads.yaml` (16 seeds), 16% of the viewers had video 6 to 10 s after the third download, and 88% do now. Twenty students behind one link of 2, 4 or 8 Mbit/s
played the same share of the teacher's audio for 150 s with and without the rule (two runs each, with the first version).

## Short bursts: four attempts

A burst that falls into a trial gives the viewer the same samples as other students' video. `TestVideoThatBuildsAQueueStopsBeforeAudioIsLostAndBacksOff` and the expected failure
use one sequence of samples, and demand at least 32 s and at most 3 s. So each rule trades the speech of a shared link for video. Twenty students share one link here, with one or two runs of each setting.

| Rule | Longest wait | Result |
|---|---|---|
| Only a trial that misses audio lengthens the backoff | 1.5 s in the test | 6 of the 8 runs of `TestStudentsBehindOneLinkKeepTheTeachersAudio` fail. At 4 and 8 Mbit/s, 1.3 to 2.6% of the speech stays lost |
| The backoff doubles, and does not grow eightfold | 96 s, after six trials | 2 of those 8 runs fail |
| A ceiling of 4 s | 12 s | That test passes. From 45 s on, 6 of 11 settings without a loss lose 0.02 to 1.1%, and the twelfth 5.0% in place of 3.6% |
| A ceiling of 8 s | 24 s | Three of the 11 lose up to 0.04%, and the twelfth 5.2% |

None was kept, because speech goes first. The last is the cheapest, if that order is ever relaxed.

## Still open

- A queue that ends within 3 s of the viewer's stop looks the same whether a short download or other students' video built it. Two of those in trials keep video off for up to 96 s.
  A lower ceiling [costs shared links audio](../decisions/shared-links.md), which goes first.
- A late joiner's video waits for the shown page ([K48](k48-large-pages.md)). Showing it sooner would break T10.
  A share of 35% for the page in place of 15% lowered `lost_events` only from 15 to 11, and lost 1.4% of the speakers' frames in place of 0.35% (`late-join-large-page.yaml`, 4 seeds). It was dropped.

**Tests.** `video-off-after-upstream-delay.yaml`, `stage-video-off-after-upstream-delay.yaml` and `layer-beyond-a-batch.yaml` in `TestRegressionScenarios`,
`video-after-repeated-downloads.yaml` there too, `TestVideoReturnsSoonAfterRepeatedDownloads`, `TestPhonesOnNarrowLinksNeverLoseVideoForLong`, `TestOnlyAQueueOfOthersTrafficLengthensTheBackoff`, `relay/egress_test.go` and `TestLargestFrameArrivesAtHeavyLoss`.
`TestVideoReturnsSoonAfterOtherTrafficHasLeftTheLink` is expected to fail.
