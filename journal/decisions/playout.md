# A delay for each voice, and waiting for late speech

## Problem

[The first player](handoff.md) had one position for all voices, and skipped on stage what came after 290 ms. At 400,000 viewers the median on stage was
284 ms even for clean listeners, narrow links played at 750 ms, and handoffs skipped 1,481 frames of speech. On real networks over 1% of
the clean viewers went to 900 ms for 20 to 40 s.

All figures are **simulated** unless they say otherwise. Most are from `experiments/playout/stage.yaml` on seeds from 7000: two classes of 15
viewers, one of them without pauses, and about 80 handoffs a seed. Four figures in a row are for clean, fair, poor and bad listeners, each with its worst
class of speaker. The [repair rule](repair.md) changed between the tables, so compare only within one. A single listener whose link collapses moves
a row of frames by a point or more, and rows of handoffs on narrow links vary by about two points.

## Design

A lead position moves at the goal's delay, and each voice trails it by what its own arrivals need. Voices with no lead were rejected on paper: during a
promotion each would trim its own pauses, so an answer could overtake its question by half a second. The lead trims only when all its voices are silent.

The listener measures each voice. Before, the core predicted the slowest uplink and sent that in every heartbeat. The cost is that a lossy speaker's first burst
always stalls, because nothing is known of it yet.

The parent gets one deadline, the lowest. A deadline for each voice would save copies only at clean listeners, where they are few.

## Skipping, waiting and a mix

24 seeds, the same transport. Only the limit of the wait on stage differs (`experiments/playout/limit-the-wait.txt`).

| | Skip at 290 ms | Wait to 500 ms, then skip | **Wait to 960 ms** |
|---|---|---|---|
| Teacher's audio within 1 s on stage, % (T1: 99.9) | 100, 99.74, 99.35, 98.98 | 100, 99.98, 99.90, 99.82 | 100, 99.999, 99.999, 99.999 |
| Handoffs without a skip, wide, % (T6: 99) | 84.6, 76.5, 66.7, 68.3 | 98.6, 95.8, 89.4, 89.3 | 100, 100, 100, 98.5 |
| The same, narrow (95) | 85.5, 78.4, 69.2, 59.4 | 96.7, 90.8, 84.4, 75.3 | 100, 98.5, 97.6, 92.7 |
| Longest skip of the teacher, ms (200) | 360 | 340 | 20 |
| Speech within 300 ms with no excuse, % | 98.3, 94.9, 93.8, 91.9 | 93.4, 84.3, 79.7, 74.0 | 93.1, 82.5, 77.8, 71.2 |
| Handoffs without an avoidable gap, narrow, fair to bad, % | 100, 97.3, 94.6 | 100, 96.7, 92.0 | 98.2, 94.0, 89.3 |

The mix pays nearly all of waiting's price in late speech, because most stalls are short, and still skips in a tenth of the handoffs.

## Each change by itself

| Change | Without | With | Seeds |
|---|---|---|---|
| A mark on a speaker's first frame. A listener could not know that the first frame to arrive was not the first | Handoffs without a skip: 96.8, 98.2, 97.9, 95.4% | 99.7, 99.9, 99.6, 99.4% | 36, 48 |
| Trimming every second silent frame | Within 300 ms: 92.5, 81.5, 76.0, 72.3% | 93.1, 82.5, 77.8, 71.2%, which is noise. It shortens a promotion, not a stall in speech | 24 |
| No catching up within 150 ms of an overdue frame of the teacher | Handoffs without a gap, fair to bad: 98.8, 97.8, 94.4% | 99.2, 98.9, 95.5% | 48 |
| 30 ms of delay that the parent is not told of | Clean pairs at 94 ms, and a gap in 2 of 1,566 clean handoffs of `scenarios/handoff.yaml` | 126 ms | 12, 36 |
| A new parent resumes at the position, less the held frames | It began after the newest frame held, and so missed the start of a new voice in 1 of those handoffs | | 12 |
| One step to 900 ms, in place of a ramp with the score | Creep on fair links, p90: 57 ms (T4: 50) | 33 ms | 48 |

**Late pictures.** With the voice earlier, more pictures are late for it. Showing one after a still of 300 ms, 400 ms or never put the drift's p99 at clean listeners
at 164, 148 and 78 ms, and froze the teacher on bad links 9.0, 9.2 and 10.0% of the time (12 seeds). So late frames are rationed to one in 150.

## The audience's delay

The switch between clean and lossy looked at the mean loss, and held for 10 s after that had decayed. One bad second is a high mean for a long time. More delay helps only
against loss that recurs, so the score now counts lossy seconds, each as at most one. In `experiments/playout/disturbance.yaml` 20 clean viewers lose 70% for 0.9 s.
They spent 28.8 s each above 700 ms, and now 0.6 s, which is the stall itself.

A delay that is a continuous function of the loss rate was the first plan. At 5% in bursts, half of all seconds have no loss, so any estimate that is quick enough for a
joiner wanders, and with it the speed of speech. The delay therefore rises in one step, and only falls continuously.

## What failed

- **No catching up while any frame of the teacher is overdue.** It gained no more than the rule above, and bad links settled in 5.1 to 6.1 s at p99 instead of 3.8.
- **Slowing the audience for a late speaker** (`experiments/playout/slow-audience.patch`). In `clean-listener-drift.yaml` (now a test), over 40 seeds, it took the drift's p99
  from 273 to 155 ms, and to 125 ms if the speaker's uplink also kept its queue empty. But on the ordinary stage the clean audience's p99 rose from 515 to 547 ms, and a clean
  demotion took 6.1 s to settle, where T6 allows 5. Letting the added delay fade slowly gave 143 ms, and failed the creep on clean links with 82 ms.
- **More early copies from that speaker** made it 294 ms, and no video from it 266 ms. Its uplink of 300 kbit/s is full of audio and acknowledgements, so frames that met no burst
  reached the audience after 550 to 830 ms. The scenario then had 208 ms. [The second pass](#second-pass) lowers it.
- **The two-hour lesson's heap** seemed to grow by 21 MB in its second hour. That was the checker's record and the Raft log. Without those it is 10.1, 11.1, 11.5 and 8.0 MB
  after each quarter.

## Second pass

A trace gave each failed frame its age at the core, on arrival and when due, with both links' queues and bytes by kind. Nearly every skip was on a link
of 400 to 700 kbit/s that audio filled. The scenarios are in `experiments/playout/`. Figures are simulated counts, and a difference under a fifth is noise.
The transport changed between rows.

| Change | Scenario, seeds | Without | With |
|---|---|---|---|
| Students' silent frames are sent once. They were 30% of the audio's bytes | `mixed`, 24 | Narrow handoffs with a skip 47, gaps 64 | 31, 40 |
| A subscription cancels the frames that it lists as held | `narrow`, 24 | Skips 191 | 172 |
| The teacher's copies precede missing speech only in their last round | `narrow`, 24 | Skips 211, gaps 211 | 187, 166 |
| A copy's rank includes its independence (measured with a weight of 1.5) | `narrow`, 24 | Skips 172, gaps 161 | 151, 146 |
| The oldest undelivered frames are repeated every 20 ms, with 265 ms in place of 275 | `wide`, 16 | Late frames 426 | 263, for up to 2 points of video |
| The same after a round trip on clean links | `address-changes`, 12 | Gaps 8 | 2 |
| A pausing student has the delay that the picture needs | `mixed`, 24 | Students' video at clean listeners 92.3% | 93.0% |
| The audience slows toward a voice that trails | `clean-listener-drift`, 60 | Drift p99 164 ms | 106 ms |
| A joiner starts when every voice is buffered, and at 900 ms after three losses | `joins`, 12 | Drift p99 on bad links 257 ms; clean join p99 301 ms | 32 ms; 422 ms |

Every fourth silent frame is still repaired, because a listener must learn within T15's second that a pausing speaker is back.

**A voice that keeps stalling.** Holding the audience 200 ms back takes the drift to 53, 56, 82 and 89 ms after 3, 4, 5 and 6 near misses. But T4 counts that as creep: with
five, clean viewers of `scenarios/bench.yaml` were over 50 ms above their first delay for 4.4% of the time, against 1.5% with slowing alone. With eight, one repaired frame in 15 s
kept a clean viewer back for good. So only real stalls count: it takes five, and one is forgotten every 6 s.

With that rule and the final transport, `clean-listener-drift.yaml` **still misses T7** on 40 seeds from 2000, with 157 ms, although the test's seeds 1 to 16 pass pooled. Counting near misses again gave
138, 128 and 122 ms after five, four and three. The last fails T4's creep in an ordinary lesson, and keeps a clean viewer back after a fault. No bound shows that both cannot hold.

**Late pictures.** One late frame for each 150 in step left freezes of 3 s. A debt of 14 late frames for every picture put the picture's drift at 154 ms
beside a speaker whose video is always late. So only the teacher's picture may borrow.

### What failed

- **Moving between relay and core without a trial** (`move-without-trial.patch`). Four fifths of the skips had two senders on the link, yet skips went only from 162 to 159.
- **Sending only every fourth silent frame to narrow links**, and **no timeouts while the peer is silent**: no gain in `narrow`.
- **Head copies before all others.** They gained as much on links with room, but bad links of 1.25 Mbit/s fell from 99.16 to 98.90%. At a publisher they cost 3 points of video in one run.
- **Letting a released speaker's picture finish.** The page has removed the tile by then, so only the checker would see those frames.

### The browser

`web/test/lesson.test.ts` on two CPUs failed 1 of 12 runs at commit 5bdbaf3 (measured). During the promotion the delay rose by 390 ms, and then 400 ms of speech were missing.
That is the length at which the AudioWorklet took a stalled output for a suspended one and discarded its queue. It now keeps 900 ms and catches up.

`make bench-browser ARGS="stage0 stage20 stage40"` at commit f1b4ec7, measured once on a busy machine. No syllable was skipped or repeated. Median and p99 in ms, output included:

| Loss of the second student | 0% | 20% | 40% |
|---|---|---|---|
| Teacher to the clean student | 177, 189 | 171, 201 | 177, 197 |
| Clean student to the teacher | 185, 196 | 157, 177 | 178, 207 |
| Teacher to the second student | 190, 220 | 266, 287 | 272, 283 |
| Second student to the teacher | 197, 217 | 209, 219 | 224, 254 |

The simulated two-hour lesson passes its checks, with 10.2, 10.5, 10.9 and 7.7 MB of heap after each quarter.

## Third pass

The two drift tests had passed only by their seeds: one more byte in each header failed both. The scenarios below are in `experiments/playout/` and
`internal/harness/sim/testdata/playout/`.

### Drift behind a small uplink

A trace gave each stall its due time and its ages at the core and the listener. All but 1% of the samples over 125 ms were the audience's, after a frame that
the uplink delivered 200 to 600 ms after its due time. The relay's tick added up to 120 ms. At 300 kbit/s a datagram holds six frames, and when
acknowledgements are lost too, twenty are outstanding. A model of that hop (`uplink-model.txt`, a Go program) halves the drift with each further frame in a datagram.

The share of the voices' samples over 125 ms must be under 1%. It is heavy-tailed: differences under a fifth are noise even with 160 seeds.

| `clean-listener-drift`, each row with those above | Seeds | Voices' p99, ms | Pictures', ms |
|---|---|---|---|
| Before, without the count of stalls, which gained only 7 ms | 100 | 143 | 133 |
| No video on an uplink with under 215 kbit/s after loss | 160 | 142 | 105 |
| No flush for a video frame, and every second acknowledgement | 160 | 129 | 95 |
| Delta frames: a further frame's header has 4 bytes, not 12. Also, the spacing of arrivals stops the video | 160 | 108 | 84 |

`drift-after-failover` has more viewers in the audience, and was still at the limit. The speaker now marks its audio, and the audience stays 200 ms back: 68 and 53 ms on
80 seeds from 5000. **The price:** T4's creep counts that step, with about 225 ms while such a speaker is on stage. Also, T2 expects video from 198 kbit/s after loss. With that
threshold the noise of the loss estimate let video through, for 106 and 121 ms. No reference link is that small. Delta frames also gained about one point of video on bad links (`mixed`, 24 seeds).

What failed:

- **No end to an overdue frame's copies, and a round robin.** The model promised half the drift. The product gave 124 to 158 ms against 143, and 151 against 142.
- **Slowing down 250 ms before a frame that later ones have overtaken:** 85 ms against 108, but 122 ms after the failover.
- **Staying back after one or two such frames:** 64 and 67 ms. But the clean audience of an ordinary stage was then back 72 and 39% of the time, against 1.7%.
  A listener cannot tell a small uplink from long bursts, and the speaker can. With the mark it is 1.1%.
- **Stopping the teacher's voice for the speaker** would bound the drift. It was not tried, because one student's link would interrupt the whole class.
- **Trimming a trailing pause at once, and trying the standby core later:** no gain.

### Real processes

`run scenarios/handoff.yaml --viewers 176` failed 20 rows (measured, three seeds, a busy machine). The same seed gives the same traces in the simulator, so the failed frames could be compared.

| Difference | Cause | Change |
|---|---|---|
| 105 failed frames of T5 in one seed, against 18 | One loop of the generator ran nearly all clients, with timers 7.7 ms late at p99. Recovery tolerates 2 ms | Four loops: 2.2 ms, and 2 such frames in place of 83 |
| Gaps between clean links, at the same time in each run | A change of address. The [challenge](admission.md#address-proof) made it cost two round trips, and the simulator charged one | The simulator has the challenge |

| `address-changes`, about 17 changes a seed, each row with those above | Gaps in 100 seeds |
|---|---|
| Two round trips | 171 |
| An unproved address gets the first datagram of each batch, within three times its own bytes | 35 |
| The oldest frames are repeated as soon as acknowledgements cease | 25 |
| A padded ping after 35 ms of silence, which earns that budget | 7 |
| 30 ms more reserve, and both rules up to 5% loss | 1 |

This departs from the design's rule that no node streams to an unproved address. The bound on amplification is unchanged, and the budget is capped at 2,400 bytes.
Covering two round trips with delay would take 395 ms on the longest clean path (computed). Twenty notices in `Rebind` did as well as the ping, but only the load
generator calls that, so they were removed. The clean median rose from 129 to 133 ms.

The suite of `handoff.yaml` (52 seeds from 40000) then failed only on one clean gap of 49 ms and one skip of 260 ms. Both were changes of address in which the stream to the old address
filled the link's queue. Without that stream, bad links of 1.4 Mbit/s skipped 9 of the teacher's frames in place of 78, and at most 40 ms in place of 180 (24 seeds).
Clean links **still have a gap in about one change of 400** (4 in 96 seeds, half of them at 2.2 Mbit/s), so the table's last row was partly luck. Two more head frames and
10 ms more reserve made no measurable difference. Stretching the last buffered frames (`stretch-before-gap.patch`) gave 2 in 144 seeds, but failed two tests, and was not kept.

### Incidents on clean links

Pauses of relays, cores and clients, and loss between nodes, never moved a clean viewer to 900 ms. Three seconds of loss on its own path did, for up to 33 s.
In `incidents.yaml`, with two such incidents a minute, viewers were above 600 ms for 49% of the time. With credit for a clean history it is 6% (one seed).

### Gaps on narrow, fair links

`narrow-fair.yaml`, 72 seeds: 98 gaps. Repeating the teacher's oldest frames every 20 ms gave 103. A miss rate of 10⁻⁶ below 17% loss gave 47, for two points of video at
450 and 630 kbit/s. Six copies only under measured bursts gave 77, because a short stay measures few.

### Skips on narrow, bad links

Three voices fill these links, and no option gained without an equal loss (`narrow-bad.yaml`, 24 seeds):

| | Handoffs without a skip at 430 and 520 kbit/s, % | Gaps |
|---|---|---|
| **Kept** | 82.6, 87.1 | 314 |
| No video where the link does not carry it | 83.0, 86.0 | 318 |
| No copies from a standby | 83.4, 87.7 | 307 |
| Half the teacher's reserved share | 84.2, 89.0 | 492 |
| Older frames rank higher | 83.0, 86.7 | 496 |

### Final checks

At 100 kbit/s the audience gets 99.998% of the teacher beside three voices. If such students also raise a hand and speak, it is 97.2% (96.2% before this pass): the handshakes with the cores and the
acknowledgements of their own video fill the downlink. The two-hour lesson passes, with 10.2, 11.5, 11.8 and 7.8 MiB of heap.

`make bench-browser ARGS="stage0 stage20 stage40"`, measured once on a busy machine. No syllable was skipped or repeated. With the teacher's reserve, the third row began with 235 ms, so browsers have none.

| Loss of the second student; median and p99, ms | 0% | 20% | 40% |
|---|---|---|---|
| Teacher to the clean student | 149, 179 | 167, 196 | 159, 198 |
| Clean student to the teacher | 165, 175 | 170, 181 | 161, 201 |
| Teacher to the second student | 185, 205 | 267, 279 | 267, 288 |
| Second student to the teacher | 185, 196 | 204, 224 | 214, 263 |

### Late pictures

The teacher's picture could borrow ten late frames, which is over 1% of what a frozen narrow listener sees in 20 s: its drift was 245 ms. Borrowing two gave 108 ms, but still failed
a fault's window, and froze bad links 6.7% of the time in place of 6.3. Late frames are now only earned.

## Late pictures on a link that mostly freezes

Simulated: `drift-after-failover.yaml`. Its lossy speaker sees about 40 frames in 10 s on stage, so one late picture is over T7's 1%. With one every 2.2 s, seeds 100 to 147 gave
183 ms at p99. Charging that picture, and waiting 4.4 s for the next, left 6 late frames of 589 in seeds 1 to 24. Waiting 8.8 s leaves 1, and 5 in seeds 200 to 223, which just pass.
Clearing the audience's credit on stage changed nothing. An uplink now needs 235 kbit/s after loss for video: at 215 to 227 it started and was always late.
