# A window for each connection, and a level for each shared bottleneck

All figures are simulated unless they are marked as measured.

## Problem

The protocol was tuned on links that drop packets at random, where the right answer to a late acknowledgement is another copy. Two other
kinds of link are common, and there the same answer is wrong.

- **A radio link stalls and queues.** On fourteen recorded links, release 35f0f1e9 played 91.8% of the teacher's audio in time and froze
  20.3% of the video, where an oracle gets 97.9% and 5.9%. Timeouts repeated queued audio, the standby sent it a second time, and the client
  dialed more relays, so that a viewer without video was sent up to 750 kbit/s during a stall.
- **Many viewers share a line.** Each session took the others for a competing download and answered the loss with copies. In
  `scenarios/shared-link.yaml` the relays offered 17 times the line, and 74.7% of the audio was on time.

The client's own limit on its video ([shared-links.md](shared-links.md)) stood in for both. It could not stop the copies, and it kept video
off for up to 96 s after a stall or a download (K132). It is deleted.

## The window

The window holds what was sent in one round trip plus 120 ms (`stream/in_flight.go`). A limit in time follows the sender's rate, so it needs
no estimate of the capacity, which is exactly what a stall makes worthless. One further number describes the link: the longest recent
queue, which fades by 10 ms a second.

The rules were tuned on seven of the recorded links: `att-lte-2016`, `opennetlab-4g-3mbps`, `opennetlab-4g-500kbps`, `tmobile-umts-a`,
`verizon-evdo-b`, `wifi-office-0` and `wifi-restaurant-8`. They are the harder half. The table gives the effect of each rule by itself, in
points of the pooled figures of those links. Each comes from one pair of runs with 56 or 112 viewers, on the design of that moment,
so differences under 0.2 points of audio or 0.5 of frozen time are noise.

| Rule | Audio | Frozen | Kept |
|---|---|---|---|
| The first version: the window, a longer delay, a later standby, and no limit in the client | +2.6 | −6.4 | Yes |
| Of that, deleting the client's limit | 0 | −3.7 | Yes |
| Of that, the audience's delay covers the longest queue | +0.2 | −2.5 | Yes |
| Of that, immediate acknowledgements on a stalling link | +0.4 | +0.3 | Yes |
| Of that, a later trial of the standby | +0.3 | 0 | Yes |
| A silence counts as a queue, so that nothing is dialed | +0.4 | 0 | Yes |
| A backup sends no audio into a full window, and nothing is repeated after a silence | +0.4 | −0.1 | Yes |
| The selector does not declare a silent primary down by itself | +0.2 | +0.4 | Yes |
| An open window overrules the estimate, by 4,000 bytes a flush | −0.2 | −2.3 | Yes |
| The same with 2,000 or 10,000 bytes, against 4,000 | −0.1, −0.4 | +0.7, −0.5 | No |
| The lowest layer continues whatever the estimate | −0.3 | −1.3 | Above an estimate of 130 kbit/s |
| The low audio layer after a stall of 500 ms | +0.6 | −0.4 | Yes |
| A second limit, in bytes, from the recently delivered rate | +0.2 | −0.3 to +0.3 | No |
| The lowest layer may be 600 ms overdue | −0.3 | −0.3 | No |
| Video continues for 1.5 s of silence | −0.5 | +0.2 | No |
| No top layer after a stall of a second | +0.3 | −0.6 | No: the mean layer fell by a quarter |
| Only the lowest layer after a stall of a second | +0.4 | −2.7 | No: the mean layer fell by 45% |
| Audio is skipped behind a queue of 700 ms | −0.6 | +0.1 | No |
| A pause of 500 ms for video after each stall | 0 | 0 | No |
| No long tick on a stalling link | −0.1 | +0.1 | No |

Wrong guesses:

- I expected the bytes of video in flight to be the main loss. With no video at all, the release still got only 93.5% of the audio. Most
  of the waste came from the client: its trials, dials and handshakes. Four separate timeouts had to learn about stalls before those ended.
- The first version counted packets that need no acknowledgement as in flight. A teacher's idle connection to a standby core then had a
  full window, and its requests never left.
- The client first measured the queue from the heartbeats and from its uplink. Both include the pauses of the parent, so a relay that had
  been paused would have delayed the next failover. It now uses only the delay of the parent's acknowledgements, and pings the standby
  while the primary is silent. That costs nothing on the recorded links.
- A window on a publisher's clean uplink cost 1% of the frames at a tight cap, which every viewer sees.

## The groups

A rate for the whole group, with a token bucket and its own order of shedding, would have repeated what each session's scheduler already
does on a narrow link. So the group sets only one more bound of each member's capacity (`stream/congestion/group.go`). The bounds are spread
by a constant factor, which makes the load a smooth function of the level although the layers are far apart.

The evidence is a member's *mark rate*, the share of its packets that were lost or met a standing queue, against that member's own
baseline. Each member's excess is clipped at two standard deviations, and a cumulative sum of the group's z-scores decides. In the unit
test's model, groups of 2 to 1,000 phones with 5 to 40% bursty loss are never limited in five minutes.

These runs have 50 students behind 12.5 Mbit/s, a fifth of them with lossy Wi-Fi, on one seed. Each cell gives the audio on time and the
offered load. Each row adds to the one above it.

| Step | Queue of 20 ms | 100 ms | 300 ms | Full from the start | Egress at a third |
|---|---|---|---|---|---|
| Groups with a level | 99.86%, 1.28 | 99.79%, 0.93 | 73.6%, 5.95 | | |
| The client carries its bound to the next parent, and a majority implicates the rest | 99.91%, 0.93 | 100%, 0.88 | 100%, 0.73 | 99.86%, 1.39 | 99.79%, 1.13 |
| A baseline is at most 40% | | | | 99.89%, 1.09 | 99.83%, 1.12 |
| Baselines fall quickly when the whole group improves, and lossy links get a higher floor | 100%, 0.92 | | | 99.93%, 1.07 | 100%, 0.88 |
| The level returns quickly after a series of decreases | 100%, 0.88 | 99.98%, 0.84 | 100%, 0.87 | 99.91%, 1.03 | 99.96%, 0.98 |
| A majority limits every member | 99.97%, 0.96 | | | 99.95%, 0.94 | 100%, 0.98 |
| The low audio layer | 100%, 0.85 | | | 99.96%, 1.07 | 100%, 0.85 |

What went wrong on the way:

- **Every collapse came from a few members that escaped the limit.** At 70% loss a session still sent 2 Mbit/s, so five of them filled the
  line. They escaped by failing over to the other relay, by going on stage, by joining while the line was full, or by being first in
  each burst, which a policer spares. Exonerating single members of a mostly congested group was therefore given up.
- **Ignoring queues under 100 ms** brought the collapse back, with 8.5 times the line. Loss alone is seen too late, because a student whose
  batches are all dropped sends no acknowledgement.
- **Baselines absorbed the congestion** before it was detected, and the group then tolerated a load of 1.2 to 1.4.
- **Simultaneous downloads on separate links** looked like one bottleneck, and video returned only after 10 s. A queue of over 500 ms now
  is no mark, because the windows have stopped the video behind it, and the level returns quickly.

## Results

T27 was measured on real processes, on a machine that ran other work. The limit is 99.9% of the audio at a load of 1.1.

| Scenario | Seed | Audio on time | Offered load |
|---|---|---|---|
| `shared-link.yaml`, before | | 92.4% | 5.0 |
| `shared-link.yaml` | 701 | 99.978% | 0.77 |
| `shared-link.yaml` | 702 | 99.991% | 0.79 |
| `shared-link.yaml` | 703 | 99.999% | 0.82 |
| `relay-egress.yaml` | 704 | 100% | 0.93 |

On seed 701, 1.8% of the generator's timers were late. The students behind the line had frozen video for 30 to 36% of the time, and the others never.

Eight variants were then simulated with 50 students on the new seeds 801 and 802: queues of 20, 100, 300 and 1,000 ms, a policer, lossy Wi-Fi
for everyone, a line that is full from the start, and the egress. Fifteen of the sixteen runs pass. The line that is full from the start
missed on seed 802, with 99.71% and a load of 1.104. Four variants with 200 students on seed 803 had at least 99.9% over all students, at loads of 0.86 to 0.92.
Behind the egress, the fair links alone had 99.77%, and the poor ones 99.82%.

T28's frozen time is met on both halves of the traces, and **its audio is missed on both**: by 0.49 points on the tuning half, and by 0.03 on the
held-out half. [Performance](../../docs/performance.md#shared-and-recorded-links) has the table. Most of the gap is on `wifi-restaurant-8` and
`verizon-evdo-a`. The following changes were tried last, on one or two links each, and none was kept. `verizon-evdo-a` is in the held-out
half, so that half is no longer unseen for further work.

| Change | Gain in points of audio | Cost |
|---|---|---|
| Audio is skipped behind a known queue of 0.6 or 1 s | 0 or 0.1 | |
| The low audio layer from a stall of 300 ms | −0.3 | |
| The lowest layer continues only above 200 kbit/s | 0.35 | 1.6 points of frozen time |
| At most 8 KB in flight | 1 on `wifi-restaurant-8` | 2.5 points of frozen time on `att-lte-2016` |
| No top layer after a stall of 1.2 s | 1.2 on `wifi-restaurant-8` | The mean layer fell by 39% |

The costs are these:

- **CPU time.** `BenchmarkViewerTick` rose from 3,986, 4,300 and 4,375 ns to 4,429, 5,069 and 4,826 ns, which is 10 to 18%. The three alternating pairs were measured on
  a busy machine. The benchmark sends nothing to the kernel, and it includes the scripted viewer, which now answers requests for immediate acknowledgements. It has not been profiled.
- **Speakers on links that vary.** This is a regression, which was found after the change had been merged. The table below has it.

The following figures are from seeds 1 to 4 of each scenario, for the bad link class. They include the low audio layer. The reference scenarios' full suites have not been run.

| Scenario | Row | Before | After |
|---|---|---|---|
| `lossy-phones.yaml` | T1, the teacher's audio | 99.993% | 99.997% |
| | T2, the teacher's frozen video | 1.40% | 0.54% |
| | T18, bytes per byte of media | 2.10 | 2.08 |
| `varying-links.yaml` | T2, the teacher's frozen video | 2.14% | 0.79% |
| | T18, bytes per byte of media | 2.28 | 2.24 |
| | T2, a speaker's video on time, at a clean viewer | 89.4% | **84.4%** |
| | T2, a speaker's frozen video, at a clean viewer | 7.0% | **11.2%**, over the limit of 10% |
| | T6, handoffs without a gap | 90.7% | **89.0%** |
| | Failing rows | 15 | **19** |

An early version of the window had 89.3% of a speaker's video on time. The cause is not known. Removing the window from publishers, or the detection
of a policer from runs of losses, leaves the figures unchanged. The next suspects are the halves, the stall rules, and the low audio layer, which also uses a speaker's uplink.

## A path with a small MTU

A session that keeps losing its large datagrams while small ones arrive sends each large one in two halves (`stream/halves.go`).
In Chromium behind an MTU of 1,200 bytes, a student was measured to get 457 pictures in 30 s, against fewer than 20 before.

## Closing the gap on recorded links

A log of every packet on `verizon-evdo-a`, `tmobile-umts-a` and `wifi-restaurant-8` showed what entered a queue of over 500 ms: video was 34 to 47% of those
bytes, audio with its headers 33 to 41%, events 8 to 11%, and handshakes up to 10%. I had expected the handshakes to come from joins. Most came from
**standbys that were closed and dialed again**, about ten times in two minutes. A standby's answer had waited in a stall, the primary's next heartbeats had not, and the difference counted as the standby's lag.

The table has each change by itself, on those three links, `verizon-evdo-b` and `att-lte-2016`, with 80 viewers. Before, they had 85.54% of the audio on time and 29.9% frozen.

| Change | Audio | Frozen | Kept |
|---|---|---|---|
| An idle parent may lag by as much as a stall explains | +0.53 | −0.4 | Yes |
| Delta headers for the audio of a stalling link | +0.63 | 0 | Yes |
| Events wait once the window has been full for about 300 ms | +0.65 | −0.1 | Yes |
| Video stays within 0.4 s of the recently acknowledged rate | +1.10 | +0.8 | With 0.6 s |
| A window of 70 ms in place of 120 | +0.91 | +1.8 | No |
| No audio while an acknowledgement proves a queue of 800 ms | +0.23 | −0.1 | No: it lost 0.5 on Wi-Fi |
| **The four that were kept, together** | +1.87 | +0.3 | |
| Those, with the byte window in place of the limit of 4,000 bytes a flush | +0.99 | −0.4 | No |

The earlier limit in bytes had gained only 0.2. This one decays during a stall, so it acts when the window opens: one delivered packet used to release 14 KB into a link of 100 kbit/s.

On seeds 11 to 13, all fourteen links have 95.50% and 11.8%, against T28's 94.86% and 13.1%. Eight of them have now been used for tuning, and the other six have little to gain.
So the check on unseen traces uses the seven recorded *uplinks* as downlinks, with a baseline from 2c80981a. It has 95.36% and 14.3%, against limits of 94.38% and 16.1%. Those links met T28 before these changes too, with 95.08%.
`wifi-restaurant-8` has not improved. It falls from 1.5 Mbit/s to 76 kbit/s within 100 ms, with 50 KB of the top layer in flight.

## One school at several senders

The overshoot at a policer and most of the frozen video had one cause. Students who had failed over in the first second, and those on stage, were at senders that
served too few of them to find the line. In one run, eight students took 5 to 15 Mbit/s of 12.5 from the second relay, while the first held 40 at the floor.

The bound that a client carried to its next parent acted once, and then grew for 20 s. It is replaced by a standing one, which follows the other parents' reports.
Adopting it as the group's level would have restarted that level's growth, so that two senders would have held each other down. It therefore limits only that student, to 1.5 times the other bound.

The rows have 50 students behind a policer, on eight seeds.

| Step | Offered load | Frozen, % |
|---|---|---|
| Before | 0.80 to 1.03 | 30 |
| Only the fairer video of the last row, with the old spread | 0.77 to 1.12 | 23 |
| Only the standing bound | 0.84 to 0.96 | 20 |
| With it, video starts at any shared bound, the low audio layer applies up to 400 kbit/s, and video uses a quarter of a bound beyond 300 kbit/s | 0.77 to 0.95 | 13 |
| That, with bounds spread by a factor of 1.3 each way, in place of 1.6 (1.25 was kept) | 0.83 to 0.96 | 10 |

A decrease to 0.87 in place of 0.8 lowered the frozen time from 10 to 7%. It was not kept, because a limit for loss that the load does not cause then lasted over 40 s.

An independent, model-run test then spread the 50 students over 16 workers, which the scenario had not done (three seeds):

| Step | Audio on time, % | Offered load |
|---|---|---|
| All of the above | 96.35 | 1.62 to 2.78 |
| A prefix's baselines stand still while it has any evidence | 98.84 | 0.88 to 1.96 |
| And another sender's bound counts as a known bottleneck | 100 | 0.84 to 0.87 |

Three seeds were too few. Of 16 others, four still failed, with loads up to 1.98. The students who escaped had no bounded parent, and shared their worker only with students whose baselines held the congestion.
A small group now takes the lowest foreign bound of any member, and reports it in turn. Those 16 seeds then had 0.73 to 0.91, and 16 new ones 0.75 to 0.97, but for one with 1.14. With 24 relays the load fell from 1.3 to 0.85.
A student can thus limit up to eleven connections of the same prefix that have loss or are new, so that bound is at least 300 kbit/s.

On real processes, `shared-link.yaml` had 99.986, 100 and 99.999% of the audio on seeds 8301 to 8303, at loads of 0.88, 0.89 and 0.85. The school's video was frozen for 5.7, 5.4 and 8.8% of the time (measured).
With the small groups' rule, seeds 8311 to 8313 had 99.979, 100 and 99.982%, loads of 0.86 to 0.88, and 14.0, 7.5 and 7.5% frozen. `relay-egress.yaml` had 99.995% at 0.79 on seed 8314.
Four Chromium pages behind 600 kbit/s heard every syllable in the last run, with no gap over 10 ms. In three earlier runs on busier CPUs, all four had a gap of 110 to 280 ms, and some skipped a syllable.
A build without these changes did so too, and e80586da did not in its one run. That was not traced.
`BenchmarkViewerTick` did not change beyond its noise with the byte window and the standing bound: five alternating pairs on a busy machine had ratios of 0.79 to 1.02.

## What remains

- **A student who is alone at a worker gives it no evidence.** With 50 students on 64 workers the load is 2.0 to 2.4 (`school-on-many-relays.yaml`). That is how a large class spreads a school.
  Letting one path count as a group, when it had both a standing queue and 10 points more loss than its baseline, left the load at 2.1 to 2.8. The students fail over during the collapse, and each new connection takes the
  congestion for its baseline. Placement could keep a prefix on one or two relays, which is the case that passes. Otherwise the client must keep the baseline.
- Behind a policer, 50 students' video is frozen for 7 to 38% of a run of 30 s, and 20% in the mean of 16 seeds. The table above was measured over 40 s.
- Only the case with a queue of 100 ms and one worker has a test of its frozen time. The others need pooled seeds too.
- If most viewers of one prefix share a bottleneck, the others of that prefix are limited with them.
- Loss that hits a whole group at once without being congestion, such as that of a faulty switch, stops its video for some seconds, until
  the baselines have absorbed it.
- A join during a stall still repeats its handshake every 100 ms.
