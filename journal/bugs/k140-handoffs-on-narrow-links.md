# K140: Handoffs on narrow, bad links had more gaps than at 0daae61

**Found by** an independent, model-run review of the journal. All figures are simulated failures in percent, on `experiments/narrow-bad-stage.yaml`, which has far more speakers than the reference.
With 96 seeds, a share of handoffs has a standard error of about 0.7.

## Bisection

| Build | Seeds | With a gap | With a skip | Speakers lost | T5, narrow | Teacher frozen |
|---|---|---|---|---|---|---|
| 0daae61 | 96 | 6.2 | 9.1 | 0.28 | 2.0 | 12.2 |
| a3cdfd4, the parent of the next | 48 | 7.7 | 10.9 | 0.30 | 3.1 | 13.3 |
| 754b0ac7 | 48 | 10.8 | 8.5 | 0.22 | 3.1 | 11.6 |
| 4a4d6b9f | 48 | 10.2 | 9.1 | 0.25 | 3.1 | 12.9 |
| Before this fix | 96 | 9.3 | 9.5 | 0.22 | 3.3 | 11.7 |
| Its first version | 128 | 7.9 | 8.0 | 0.20 | 2.4 | 13.6 |
| **After it** | 64 | 7.8 | 7.2 | 0.22 | 2.4 | 14.4 |

The runs of over 48 seeds have only the teacher's lowest layer.

**Cause.** 754b0ac7 [traded gaps for skips](../decisions/full-lossy-links.md): it ranked speakers like the teacher, halved the teacher's share on stage, and paced a narrow stage link at its whole estimate.
Traces showed that the last leaves a standing queue of 80 to 100 ms, which drops repairs. The step before that commit is within the noise, and was not bisected.

**Fix.** Those three are undone, and a narrow, lossy downlink is paced at 93% in the audience too. The two oldest frames of the teacher are repeated in every flush from just before their deadline.
[Speech before video](k139-audio-before-video.md) pays for the skips that this would bring back. The teacher's lost frames fell from 0.023 to between 0.014 and 0.017%.

**About half of the regression remains:** 7.8 against 6.2, with fewer skips than 0daae61 had. K57 stays open.

## Options

48 to 96 seeds. *Base* has the undone rank and share, and the stricter miss rate for speakers.

| Option | Gap | Skip | Frozen | Verdict |
|---|---|---|---|---|
| No video at all, as a bound | 7.1 | 4.8 | | |
| The teacher's share alone; the rank alone | 7.8; 7.7 | 9.1; 10.9 | 12 | Within the noise |
| More copies of frames older than 550 ms, and no video while one waits | 9.4 | 8.0 | 14.9 | No |
| Video only into an empty queue | 7.4 | 9.4 | 17.8 | No |
| A standby's trial sends no audio, as a bound | 8.1 | 9.8 | 12.4 | No |
| Base, without any reservation for video | 9.2 | 6.6 | 14.6 | No: a freeze then has no bound |
| That, paced at 93% on stage; everywhere; at 88% | 7.8; 8.0; 7.4 | 6.1; 6.1; 6.7 | 14.5 | 93% everywhere |
| That, without 754b0ac7's other changes | 8.6 | 7.6 | 14.5 | No |
| The teacher's oldest 4 or 10 frames in every flush | 7.6; 8.0 | 9.8; 12.8 | 16 | No |
| The oldest 2, and no reservation for video on stage | 6.9 | 7.9 | 14.1 | Kept, with the reservation after 2.2 s |
| The oldest 2 within the teacher's share | 9.1 | 7.3 | 13.8 | No |

**Cost.** The teacher's picture is frozen two to three points longer on these links.

**The first version starved events behind a policer.** `board-after-lossy-reconnect.yaml` failed 8 of 64 seeds with late events or a missing board, against none before. Undoing the pacing, or the teacher's
new copies and rank, each left 2 of 28, and so did undoing all changes of the schedule. Neither the pacing nor those copies now apply behind a known policer, and events rank like the teacher again.
One of 36 seeds then fails, with a missing board (K48) and no late event. The earlier build [fails as often](k48-large-pages.md#a-policer-is-forgotten-at-each-handoff).

**Tests.** `TestNarrowStageLinkRepeatsTheTeachersOldestFrameInEveryFlush`, `TestNarrowLossyDownlinkIsPacedBelowItsEstimate`.

`TestStudentsWithoutVideoOnJustWideLinksGetTheWideDelay` required 10 of 16 random trials, which the earlier build met exactly, and this one missed with 7. Of 160 trials, that build passes 101 and this one 113.
The test now requires the same share of 128.

## T5 on wide links (open, K57)

Putting the oldest frames' copies first on wide links too made T5 worse: 0.44% against 0.24% in `experiments/wide-bad-stage.yaml` (24 seeds), with the picture frozen for 9.7% against 6.8%.
`hand-raise-storm.yaml` with 400 viewers and seeds 771302 and 771303 fails T5 between a clean speaker and bad listeners, with and without this fix. `lesson.yaml` with 108 viewers passes seeds 91001 to 91004
in both builds. Neither was run on real processes.
