# Handoff and playout

## Problem

A student leaves a path of 475 to 900 ms for one of under 300 ms, and returns, without a gap, a doubled frame or
a missed word, on a link that may fit only one copy of the stream. The design research (not reproduced) found that
two native jitter buffers take 4 to 7 s to align and splice up to 37 ms off, so the client owns its playout.

All figures are simulated. [A later design](playout.md) replaced the single position and the skipping on stage.

## Decisions

**One position for everything.** Voices, pictures and events share one playout position, so drift between them is
only the error of the publishers' clocks: 3 to 11 ms at p99. The price is that one lossy speaker moves every
listener on stage to 275 ms. A position per voice would keep clean voices near 150 ms, but would spend most of the
125 ms that voices may differ. A voice only trails for a moment (see the second pass), so the goal of 150 ms holds only while everyone on stage is clean.

**Wait for the teacher, not for speakers.** A missing frame of the teacher stops the position, up to the limit,
because a pause is better than lost words. That also hides a failover. Waiting for speakers without a bound put
gaps of up to 148 ms in the teacher's voice, so that wait was at first 22 ms, at most every 200 ms, and only on stage.

**Ready before the grant.** The client asks for the grant only when it plays at the stage's delay. Catching up thus
happens between the invitation and the first word.

**A fixed delay for clean viewers.** At first it followed the slowest speaker's uplink, between 300 and 900 ms. Every
change of the stage then sped up or slowed down thousands of viewers, and p99 was 902 ms. It is now 475 ms, which covers
more than 99% of the frames of a speaker at 40% loss on average. A speaker who is also narrow and far can fall well
below that for clean viewers: 89% in the worst run seen.

**A narrow, lossy speaker stays at 750 ms.** At 400 kbit/s and 40% loss, seven voices leave room for two copies, which
lose 16% of frames (computed). Feedback fits, and needs the time.

## Failures found, and their fixes

| Symptom | Cause | Fix |
|---|---|---|
| 3% of clean stage audio over 300 ms, in every seed | Playout began to stretch when the release *arrived*, 250 ms before it was due | Keep the stage's delay until the release's stamp |
| Queue drops at each handoff | Both parents sent video for a round trip, each at the link's full rate | Video moves at once, from a position. Only audio overlaps |
| Students' video lost in the catch-up | One resume position for all tracks, set by the latest student, resent the teacher's frames | Separate positions for the teacher and the students |
| A gap just after a demotion | The return ended at once, having compared the delay with the stage's target | Compare with the audience's target |
| A speaker drifting 130 ms from the others | Its class clock followed samples taken behind its own uplink queue | Ignore samples more than 40 ms less certain than the best. With no allowance, clients kept their relay's bias and 10 of 144 seeds failed |
| A demoted speaker's frame played by a lossy client | The core without the teacher forwarded it before hearing of the release | That core holds a student's frame until its peer's heartbeat has passed it |
| A bad speaker's video frozen 35% of the time | The uplink's estimate was still the initial one | Probe while invited: 16% |
| Constant failovers on bursty links | A burst silences the standby too, and its backlog of all voices then flooded the link | The first step asks only for the teacher |
| One or two frames skipped at a demotion | A frame captured before the release's stamp was complete only after the release had arrived. Clock corrections also moved captures across the stamp | Send that frame, and ignore corrections under 2 ms |
| The stage's delay stuck at 300 ms | Waits for a lossy speaker cancelled the catching up | No such wait beyond the stage's limit. One of 60 stress seeds still shows it, cause unknown |
| `AcceptInvitation` never returned (9 of 14 attempts of an independent check) | A release and a new invitation arrived together, so the phase did not change | Report the end of the old invitation first |

On a stress scenario of about 25 promotions per run, seeds with any miss on clean links fell from 12 of 144 to 0 of 100.

## Second pass: whole words on lossy links

The first version skipped speech in nearly every lossy handoff. Logging each failed frame with its link, and each
sender's bytes by lane and by kind of copy, showed that most of it was our own traffic and not the links' loss.

`experiments/handoff/` has the two small scenarios: `mixed.yaml` (16 viewers, a quarter in each link class) and `narrow.yaml`
(450 to 700 kbit/s). Counts are skipped speech frames per seed, over 32 to 64 seeds. They are heavy-tailed, so a
difference below a fifth is noise. The estimator was [changed](bandwidth-estimator.md) between the rows, so compare only within one.

| Change | Cause | Effect |
|---|---|---|
| A late speaker trails the position | A frame 11 ms late was dropped, although listeners accept 125 ms between voices | With the next two: `mixed` 192 to 145 |
| Parents learn the real delay | After a release the client announced 900 ms at once, while it needed 3.5 s to stretch to it. Repairs came too late for that time | Gaps on wide links with independent loss: 48 to 6 in 48 seeds |
| A standby adds the speakers only once it is heard alone | In a burst the uplink still works, so the standby sent every voice beside the first source | Not measured by itself |
| The queue for copies on stage is 20 ms, not 50 | The queue took a quarter of the time in which a copy can arrive | Frames over 300 ms: 51 to 30 |
| The subscription lists the frames held | A new parent resent everything after the oldest hole, up to 200 frames | With the row above, gaps: 263 to 197 in 48 seeds |
| Only the teacher's second copy precedes the speakers' first | The teacher's later copies took the whole link | `narrow` 1,052 to 548, for 30% more gaps |
| Break before make on a lossy link | Both parents sent every voice for 400 ms | `narrow` 548 to 489 |
| Copies bounded by what the link affords | Late acknowledgements caused copies, whose queue delayed the acknowledgements. Events took up to 25 times their size | `narrow` 470 to 353, and half the gaps |
| The head of the hand queue connects in advance | The handshakes filled a narrow link just when the handoff began | With the three rows above, slowest settling: 5.9 to 3.7 s on bad links, 2.1 to 0.9 s on clean ones |
| The break starts at once, on an idle connection | It waited for the core's first answer | `mixed` 73 to 53 |
| A core is late after 0.4 of the playout delay | Each burst of 120 ms started a trial | `mixed` 53 to 44 |
| A lossy uplink starts at 300 kbit/s | 500 overfilled it during the first words | `narrow` 174 to 158 |
| A new subscription cancels the repeats of the last | Several were repeated at once on a narrow uplink | Frames of narrow, bursty speakers skipped by clean listeners: 17 to 11 |
| No fewer audio copies for a speaker's video | It had been tried, to fit that video | Within noise for audio; a bad speaker's video freezes 4.3% instead of 2.8%. Audio comes first |

A student estimates its index in the hand queue from the count in its answer, less the invitations since. That needs no
message from floor control, and at most 24 students of a class are connected whomever the teacher invites.

### Wrong guesses

- **Waiting for the teacher while catching up.** No word is lost, but a bad link has a long burst every three seconds, and 20
  of 48 seeds then missed the 5 s to settle. The wait is now 35 ms.
- **An unbounded lag.** It put the drift between voices at 174 ms (p99) on bad links, so the bound is 100 ms. For a clean audience,
  whose delay is short, 100, 170 and 250 ms lost 787, 446 and 225 frames of narrow, bursty speakers in 32 seeds of 24 viewers. At 250 ms six seeds
  missed T7, so it is 170 ms.
- **More copies on stage.** A copy every 40 ms made links of 1.1 Mbit/s worse, from 99.19 to 98.82%: they were already full.
  Extra copies now take at most 40% of a link.
- **A copy in every flush on the uplink** halved the late frames, and froze a bad speaker's video 18% of the time instead of 12%.
- **The estimator alone.** Forcing the true capacity on every sender did not help, because each of a client's parents then used all of it.
- **Dialling the cores one after another** made no difference.

## T5 and T6 cannot both hold between every pair

A frame is excused if one link had fewer than three chances. That leaves frames which no protocol delivers in 300 ms: the
backbone takes more than the two spare chances, or bursts on the two links add up. `go run ./journal/experiments/stage-bound`
simulates an ideal protocol, without a cap or processing time, over the 3 s between a grant and the end of its handoff:

| Speaker | Listener | Skipping: T5, % | Skipping: handoffs that lose a frame, % | Waiting: T5, % |
|---|---|---|---|---|
| Clean | Fair | 99.98 | 1.9 | 98.77 |
| Clean | Bad | 99.95 | 3.9 | 96.07 |
| Bad | Clean | 99.97 | 3.0 | 95.63 |
| Fair | Fair | 99.92 | 7.5 | 95.56 |
| Poor | Poor | 99.80 | 12.7 | 91.73 |
| Bad | Bad | 99.58 | 19.1 | 87.23 |

A listener who skips meets T5 and, in 500 handoffs, surely misses T6. One who waits meets T6's rule on skipped speech and misses
T5, because catching up at 1.25 makes four frames late for each one saved. The table ignores pauses, which lower both
costs somewhat. A listener who knew both traces could wait for exactly the frames that are not excused, but a client
sees only its own link. The product skips on stage and waits everywhere else. The limits were left as they are.

The same conflict holds for T1: a speaker on a bad link with bursts skips about 2% of the teacher's frames, which the
deadline of 300 ms excuses and that of 1 s does not. In `scenarios/handoff.yaml` a tenth of each class is on stage, so that shows.
