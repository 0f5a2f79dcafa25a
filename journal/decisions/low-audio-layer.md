# A low audio layer

## Problem

On a narrow, lossy link, the copies of three voices fill the link. At 450 kbit/s with 25 to 40% loss, 87% of the handoffs skipped no speech, against
T6's 95%, the teacher's video froze for seconds, and the stage needed 470 ms of delay (simulated, `scenarios/narrow-stage.yaml`).

## Design

A publisher encodes each frame twice, and both encodings travel in one wire frame to every node. They share a stream and a sequence number, so merging,
failover, mutes, stamps and playout know nothing of layers. A node stores three encodings of the frame, once for all subscribers, and the feed of a
person queues one of them. A listener cannot tell which it got. `wire.Frame` holds the low layer at the end of its payload and stays at 64 bytes.

A second track was the alternative. It would have doubled the headers and the repair state between nodes, and the two layers of a frame could have
reached a relay at different times.

## Real speech in Chromium

The page's encoder already used 16 kbit/s, and not the reference workload's 32. **So a browser's low layer saves a third of the speech payload, where the
simulated figures below save 62%.**

`journal/experiments/speech-layers` encodes 34 s of real speech (LibriVox and the card names in Debian's `pocketsphinx-testdata`, 92 words) with Chromium's
encoder, and decodes it with Chromium's decoder. "Page" rows use the page's own `MicrophoneEncoder`. All figures are measured. STOI is our own implementation
of the published algorithm, and was not compared with the authors' code. Word errors are those of pocketsphinx, so differences of a few words are noise. Nobody has listened.

| Variant | kbit/s | STOI | Word errors |
|---|---|---|---|
| The original | | 1 | 35 |
| 32 kbit/s | 33.1 | 0.993 | 36 |
| **Page, full layer** | 17.3 | 0.980 | 38 |
| **Page, low layer** | 11.6 | 0.974 | 31 |
| Page, changing the layer every second | 15.0 | 0.977 | 36 |
| Page, 30% of the frames from the low layer | 15.6 | 0.975 | 36 |
| Page, full layer with 3% of the frames silent | 16.6 | 0.935 | 42 |
| 10 kbit/s | 9.7 | 0.959 | 36 |
| 8 kbit/s | 7.3 | 0.954 | 89 |

Losing 3% of the frames costs seven times as much STOI as the low layer, although the page conceals a loss better than this experiment's silence.
At 8 kbit/s the recognizer fails while STOI hardly moves, presumably because Opus turns to narrowband. 10 kbit/s is possible, and saves only 5 bytes a frame more.

## Which links get it

Each row pools 48 seeds of `narrow-stage.yaml`, and the first one 24. The cells are for bad links of 450 kbit/s (simulated, with the stage's delay at 470 ms).

| A narrow, lossy uplink sends | T5, % | No skip, % | No gap, % | Speakers' T1, % | Teacher frozen, % | Clean listeners' speech in the full layer, % |
|---|---|---|---|---|---|---|
| No low layer anywhere | 95.6 | 87.1 | 87.1 | 99.67 | 8.9 | 100 |
| Only the full layer | 98.6 | 97.9 | 94.5 | 99.88 | 3.0 | 100 |
| Only the low layer | 99.5 | 99.0 | 96.5 | 99.94 | 2.8 | 45 |
| **Both** | 99.2 | 98.6 | 97.2 | 99.96 | 2.9 | 100 |

I expected both layers to overload such an uplink. One voice with its copies still fits, and recordings keep the full layer. The price is that speaker's
video: at clean viewers it is frozen 5.1% of the time, against 4.1% before and 1.2% with only the low layer. Once that speaker's encoder [followed the uplink](teacher-uplink.md) too, it fell to 2.9%. Only an uplink without room for video sends the low layer alone.
The publisher decides that for all of its cores together, because they merge their copies, and a recording would otherwise mix the layers.

An earlier prototype sent only the *copies* of a frame in the low layer on wide, lossy stage links. Sending them the whole low layer needs no change to the
scheduler, and sounds the same (0.974 against 0.975). Below 2 Mbit/s it gives, on bad links of 1.1 Mbit/s over 40 seeds (simulated):

| Low layer on stage below | T5, % | No skip, % | No gap, % | Teacher frozen, % | Bytes per media byte |
|---|---|---|---|---|---|
| 850 kbit/s | 99.54 | 98.9 | 96.8 | 8.2 | 2.90 |
| **2 Mbit/s** | 99.93 | 100 | 99.3 | 2.3 | 2.74 |

It also ends four reproductions of K48, K55 and K59, each on 24 seeds but the large page, which has one. They remain as known bugs for voices without a low layer.

## The stage's delay

With the low layer, a narrow link no longer needs the time for a round of feedback. The rows are simulated on `narrow-stage.yaml`, with 30 to 80 seeds each.
Pairs of figures are for bad and for fair links of 450 kbit/s.

| Delay, and the speakers' miss rate for copies | Median, ms | No skip, % (95) | No gap, % (85; 98) | Teacher frozen, % (10; 2) |
|---|---|---|---|---|
| 470 ms without the low layer | 472; 471 | 82.9; 96.6 | 86.7; 97.3 | 8.3; 5.5 |
| 265 ms without the low layer | 284; 267 | 83.9; 95.2 | 63.3; 83.1 | 9.8; 11.6 |
| 470 ms, 0.1% | 471; 470 | 98.0; 99.5 | 95.9; 100 | 2.8; 1.1 |
| 265 ms, 0.1% | 271; 266 | 98.3; 99.5 | 90.8; 99.5 | 3.7; 2.8 |
| That, with copies aimed 60 ms later | 272; 266 | 97.1; 98.4 | 83.8; 98.9 | 3.6; 2.3 |
| 265 ms, 2% | 272; 266 | 94.9; 98.5 | 87.4; 97.7 | 4.5; 1.8 |
| 285 ms, 2%, video reserved after a freeze of 450 ms | 290; 286 | 94.2; 98.4 | 84.6; 95.2 | 3.7; 1.3 |
| 285 ms, 0.7%, on other seeds | 290; 286 | 98.1; 100 | 90.3; 98.0 | 5.8; 3.1 |
| **285 ms, 2%,** on those other seeds | 290; 286 | 96.8; 99.7 | 91.3; 98.5 | 6.0; 2.5 |

I had hoped to delete the narrow link's own delay. The second row rules that out for a teacher on WHIP, so the delay follows the ratio of the link's capacity to the rate of
the speech that arrives. No row meets T2 on fair links together with T5's median and T6: a keyframe takes about 300 ms on such a link, and a picture may trail its voice by only 120 ms.
I chose the speech. The pictures are still better than in the first row.

With the page's rates of 17 and 12 kbit/s, and a miss rate of 0.1%, the medians were 289 and 286 ms, and 97.2 and 99.3% of the handoffs had no skip.

## A speaker's uplink, again

"Both" was the wrong choice for the narrowest uplinks. While such a speaker talks, four or five copies of 125 bytes take 250 of its 450 kbit/s, and its video waits for the pauses.
The rows are from 60 seeds of `narrow-stage.yaml`, for speakers at 450 kbit/s with 25 to 40% loss (simulated).

| Change | Frames on time at clean viewers, % (90) | Frozen, % (10) | T5, % |
|---|---|---|---|
| Before | 79.7 | 11.2 | 98.73 |
| The camera's bitrate is halved | 81.9 | 9.8 | 98.70 |
| **Only the low layer while capacity × (1 − 2 × loss) is under 300 kbit/s** | 93.3 | 1.8 | 99.20 |
| Both changes | 93.9 | 1.7 | 99.22 |

The price is that listeners and the recording get the low layer of such a speaker, or of such a teacher. Sending only the copies in the low layer would give a recording a mixture that sounds no better (0.975 against 0.974).
The change also ends the drift of K142's reproduction, which now has a voice without the layer.

## The teacher's frames at 450 kbit/s

I took the keyframes on stage for the cause of the missed row. But T2 counts only while the link carries the layer, which at 450 kbit/s and 25% loss ends with the third voice. So over 95% of the counted frames are from a
viewer's first ten seconds. In the first second with a picture, 29% were missed, and later about 5%. A joiner was sent the cached frames, up to 14 shards, which were still in transit at the next keyframe.

| 80 seeds of `narrow-stage.yaml` | Frames on bad links, % (90) | Frozen on fair links, % (2) | Bytes on fair links |
|---|---|---|---|
| Before | 86.6 | 2.25 | 1.82 |
| Every narrow link waits for the next keyframe | 88.4 | 1.84 | 1.74 |
| **It waits if it carries under 2.5 times the layer** | 88.2 | 1.91 | 1.80 |

Waiting on every narrow link raised the frozen time at 620 to 800 kbit/s through node failures from 3.4 to 3.8%. Computing which way gives the earlier picture gained only 0.3 points, because a joiner's loss is not known yet.
At most five copies of the teacher's audio, and pacing at 98% of the estimate, each gained nothing for this row. **It is still missed.** What is left is a joiner's delay, which takes 2 s to grow from 480 to 900 ms, and the 4% of the frames that are counted on stage, of which a third are late.
