# K141: Late hands, slow recovery and frozen video on lossy links

**Found by** an independent, model-run review of the journal. All figures are simulated.

## Hands at a relay's death (fixed)

**Cause.** A lossy viewer cannot tell its relay's death from a burst, so it repeated a hand at its standby only after 110 ms of silence. The tap then had too little of its 500 ms left.

**Fix.** Such a viewer sends a raised hand to both relays at once, unless either is overloaded or its own link has a long queue. Floor control treats the second as any repeated request.

| `relay-death-in-storm.yaml` | Taps | Over 500 ms | p99 on bad links |
|---|---|---|---|
| Before, 16 seeds | 1,239 | 21 | 614 ms |
| After, 32 seeds | 2,486 | 3 | 465 ms |

**Cost.** Floor control gets each lossy viewer's hand twice, where a bad link sent it 1.28 times. The late hands of the runs with 72,000 and 400,000 viewers, on real processes, were not repeated.

**A dead standby.** In seed 2, a bystander's hand took 1.4 to 3.6 s. A burst made its primary look late, so the hand went only to the standby, which had just died. The primary now gets the copy in that case.

**Test.** `TestHandsAreAnsweredInTimeThroughTheirRelaysDeath`.

## Recovery and freezes (open, K54 and K59)

Traces of `speaker-audio-behind-strokes.yaml` show a link of 540 kbit/s spent on about four copies of each frame, most of them before any feedback could arrive. So video and speech trade against each other.

| Attempt | `narrow-links-in-faults.yaml`, 8 seeds: longest wait for a speaker; for video | `teacher-video-lossy-downlink.yaml`: frozen |
|---|---|---|
| Before | 2.2 s; 9.9 s | 27% |
| Pacing at 93%, so that repairs meet no standing queue | | 27% |
| That, with [speech before video](k139-audio-before-video.md) (kept) | 2.1 s; at least 7.2 s | 36% |
| That, with video's reservation only after 2.2 s in the audience too | 2.3 s; never | 38% |

In `speaker-video-lossy-uplink.yaml` (8 seeds), allowing video from 170 kbit/s of goodput in place of 235 lowers the frozen time from 93 to 43%, and loses no speech by T1.
It was not kept, because its effect on T5 was not measured.

None meets T15 or T2. No model shows that the video's limits are out of reach.
