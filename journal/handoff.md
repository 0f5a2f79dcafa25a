# Handoff and playout

## Problem

A student leaves a path of 475 to 900 ms for one of under 300 ms, and returns, without a gap, a doubled frame or
a missed word, on a link that may fit only one copy of the stream. The design research (not reproduced) found that
two native jitter buffers take 4 to 7 s to align and splice up to 37 ms off, so the client owns its playout.

All figures are simulated.

## Decisions

**One position for everything.** Voices, pictures and events share one playout position, so drift between them is
only the error of the publishers' clocks: 3 to 11 ms at p99. The price is that one lossy speaker moves every
listener on stage to 287 ms. A position per voice would keep clean voices near 150 ms, but would spend most of the
125 ms that voices may differ. It was not built, so the goal of 150 ms holds only while everyone on stage is clean.

**Wait for the teacher, not for speakers.** A missing frame of the teacher stops the position, up to the limit,
because a pause is better than lost words. That also hides a failover. Waiting for speakers without a bound put
gaps of up to 148 ms in the teacher's voice, so that wait is 22 ms, at most every 200 ms, and only on stage.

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

## What remains

T6 allows no skipped speech and no gap in any link class. On lossy links a burst that outlasts the stage's window loses
frames, and the rule of three chances excuses only some of them. `scenarios/handoff.yaml` therefore fails T6 on lossy links.
