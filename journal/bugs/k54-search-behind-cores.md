# K54: a viewer who lost both relays missed a speaker's whole turn

**Found by** `node-faults.yaml` with 27 viewers and seed 8049. [Failover on lossy links](failover-on-lossy-links.md) continues this entry.

**Cause.** The viewer was near the head of the queue of hands, and so was connecting to the cores. The search for a relay waited for their
handshakes. An open core then counted as a usable challenger, although it serves no audience. The first relay was dialed 1.3 s after the
fault, and the speaker left 2.2 s after it.

**Fix.** While the primary of a student in the audience fails, the cores neither delay a dial nor count as a replacement.

**Remains.** A new connection at 40% loss still takes more than T15's second. The late returns of video are on links that the speakers'
copies fill, as in [link-sharing.md](../decisions/link-sharing.md).

Seeds 8040 to 8059 still have 1,079 ms for a speaker and 4.7 s for video. In the traces, a burst delayed a stage failover by 200 ms, and a core died during a handoff
on a full link of 570 kbit/s.

Two changes were then tried, and neither was kept: each leaves misses, and loses more speech. Simulated, the first 56 s of 40 seeds, with shares for bad links:

| Change | Speakers over 1 s | Videos over 3 s | Narrow speech on time, % | Narrow stage delay met, % (limit 95) |
|---|---|---|---|---|
| None | 9, up to 1.2 s | 3, up to 5.2 s | 99.78 | 98.6 |
| A trial on a narrow link sends the speakers from its start | 5, up to 1.1 s | 3, up to 5.2 s | 99.69 | 98.6 |
| A long freeze gets 45% of the link on stage too | 6, up to 1.3 s | 2, up to 5.0 s | 99.66 | 97.7 |

All nine late speakers were at three viewers on bad links. They play at a delay of 900 to 990 ms, so the loss of 50 to 280 ms of speech in the failover already misses the second.

**Cost.** None known.

**Test.** `TestSearchForARelayDoesNotWaitForTheCores`.

## Late video on stage

Traces of the late returns show one state. About 100 kbit/s of audio takes 400 to 640 kbit/s with its copies, on a link of 600 to 800 kbit/s. The teacher's lowest layer
then leaves more slowly than it is produced, so every frame is late until the next keyframe. On stage only keyframes had a reservation.

`experiments/narrow-links-in-faults.yaml` has mostly such links. Simulated, seeds 101 to 180, with about 3,500 returns of video:

| Change after 1.4 s of freeze | Over 3 s | Narrow speech on time, affected and bystanders, % | Narrow handoffs without a gap, % |
|---|---|---|---|
| None | 58 | 99.93, 99.72 | 93.1 |
| On stage, a keyframe gets 45% of the link | 41 | 99.90, 99.72 | 93.4 |
| **The stage gets the audience's rule: 45% for all reference frames** | 38 | 99.90, 99.71 | 92.6 |
| The same with 65% | 48 | 99.91, 99.72 | 94.4 |

Seeds 1 to 32 gave 24 without the chosen change and 13 with it. It removes a special case, and the earlier comparison had too few samples to show its gain.
On those seeds, starting the keyframe's reservation sooner gave 10 but cost 2.5 points of handoffs, and a lower limit for the reservation gave 18.

**The miss remains.** A larger share does not help, probably because speech that would otherwise expire still goes first. No model shows yet whether T1 and T15 can both hold on these links.

## Speakers after a relay's death

At 40,000 viewers, `speaker_heard_again_max` failed after every fault. Nearly all late viewers have a narrow, lossy link. Their trial asks the standby for the teacher only,
and for the speakers one round trip later, when their oldest frames are 820 to 900 ms old and have one chance left.

`experiments/narrow-links-lose-a-region.yaml`, simulated, seeds 1 to 120. The shares are those of bad links.

| Change | Speakers over 1 s | Narrow speech on time, % | Teacher frozen, % |
|---|---|---|---|
| None | 89 | 99.42 | 2.74 |
| A third of the wait before the takeover | 83 | 99.44 | 2.72 |
| Suspicion after 160 ms, not 200 (1% more bytes) | 54 | 99.53 | 2.77 |
| A trial repeats all speech on narrow links too | 73 | 99.41 | 3.15 |
| (1) A trial repeats speech that would expire | 74 | 99.47 | 2.78 |
| (2) A trial sends the speakers from its start | 44 | 99.50 | 3.10 |
| (2) with 45% of the link, not 25% | 41 | 99.51 | 3.13 |
| (2) with the earlier suspicion | 34 | 99.67 | 3.15 |
| (1) and (2), `experiments/trial-sends-speakers.patch` | 24 | 99.62 | 3.10 |

The last row looked like a clear gain, because that scenario has a failover every 21 s. On the reference links (`experiments/lossy-audience-in-faults.yaml`, 20 seeds) it cut
the late speakers of affected viewers from 58 to 21, but doubled those of bystanders, from 4 to 8, and freezes over 2.2 s rose from 69 to 104. A bursty link starts a
mistaken trial every few seconds, so that price is paid all the time, to save 0.1 s of a student's speech when a relay dies. **Nothing was kept.**
Not built: a standby that infers the primary's death from many trials at once.

## Why T15's second is out of reach for every one of 400,000 viewers

T15 has no share, so one viewer fails the run. A frame is excused only by the bursts that it meets itself, but a failover crosses the link twice more: the request goes up, and
the speech comes down. `experiments/failover-bound` counts the late viewers of one region's loss for an ideal system, without caps, independent loss or time in servers:

| A packet crosses | Suspicion after 40 ms | After 200 ms |
|---|---|---|
| In the first instant outside a burst | 0.5 | 3.1 |
| In the third open slot, as the targets assume for due times | 6.4 | 31.5 |

By the targets' own model of a link, the ideal system thus passes about one evening in 600. Only a standby that always sends every voice needs no request. That adds about a tenth
to the egress (estimated), and does not fit beside the primary's copies on a link of 400 kbit/s. The row stays as it is, and fails.

The model does not excuse the product's rate, which is about a hundred times the ideal one (extrapolated from the simulated rows above), nor does it cover bystanders.
Those fail without any fault: a lossy viewer plays at 900 ms, so the row is missed whenever 100 ms of speech is lost at that instant, and T1 allows a narrow link to lose 0.5%.
