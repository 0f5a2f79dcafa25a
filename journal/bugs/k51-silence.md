# K51: viewers with a live path heard no teacher

**Found by** the swarm. Most of these silences were speech that played just over a second late, because the viewer's class clock was behind.

| Seed | Cause | Fix |
|---|---|---|
| 481 | A relay without any heartbeat counted as perfect. So seven of them each had a trial before the one that had the teacher but no quorum | While the primary fails, a parent that has shown the teacher ranks first |
| 91301278 | A joiner's handshakes filled a queue of 900 ms. Every sample included it, so the relay paced at the link's rate and kept it full | A connection whose least round trip starts above 280 ms sends only speech and events until that stops falling. The client dials nothing optional behind such a queue |
| 60100980 | The nodes' clocks stepped by about one round trip. The least delay of one direction was then older than the step, so the offset was wrong by half, with no uncertainty | Delay that moves from one direction to the other shows a step. An exchange that spans a step is ignored |
| 92400653 | The class clock moved by 195 ms during a viewer's pause, and the old, precise measurement outweighed the new ones behind a queue | A measurement loses its precision when no other follows for 4 s |

Two scenarios make the middle two causes frequent. Simulated, viewers with a silence beyond T19's limit:

| Scenario | Before | After |
|---|---|---|
| `joins-at-paused-relays.yaml` | 93 of 128, for up to 16 s | 1 of 128, for 5.2 s |
| `clock-step-of-one-round-trip.yaml` | 13 of 240 | 0 of 960 |

**Failed attempts.** Requiring the fall and the rise of a step to be equal missed steps under jitter. Letting a standby correct the clock
did not help seed 92400653, whose connections had all started behind the queue.

**Remains.**

- In seed 102239, two downloads fill a queue of 1.6 s within 125 ms of a cut of the cap, while the class sends 34 kbit/s. No sender can be on
  time there. The seed passes without the downloads. The oracle still counts that path as alive, so the seed is an expected failure.

**Cost.** On a path that is really longer than 280 ms, a joiner's video and pages start one and a half round trips later, and its audio has
no copies until then. At 620 ms, that raised the teacher's loss in a run of 35 s from 0.03 to 0.11%. Sending those copies anyway left 5 of the 128
joiners above silent. A failover does not drain the link again.

**Tests.** In `TestRegressionScenarios`: those two files, `slow-search-after-restarts` (481), `clock-step-during-pause` (60100980) and
`clock-step-before-reconnect` (92400653, shrunk). `congestion/step_test.go`.

## Parents that pass heartbeats but lose audio

Seeds 30042670, 61100057 and 62001040 lower the MTU toward a relay. A heartbeat alone still fitted, but a repair shared its datagram with other repairs. So the
relay looked healthy, and its viewers stayed.

**Fix.** A heartbeat must prove a path for audio. A parent withholds it from a relay while a frame of the teacher has been unacknowledged for a round trip plus 400 ms. The usual
failover follows. Only the sender can tell that from a hole in the teacher's uplink. The queue's length would serve too, but a new subscription or a burst from the teacher also fills it.

Simulated, 15 seeds of 24 s with 10 s of the fault: the clean viewers' audio that was not on time, in percent.

| Fault | Teacher, before | After | Speakers, before | After |
|---|---|---|---|---|
| MTU of 300 toward one region | 0.34 | 0.03 | 0.30 | 0.03 |
| MTU of 576 toward every relay | 0.42 | 0.06 | 0.79 | 0.24 |
| 100 kbit/s toward one region | 0.10 | 0.00 | 1.27 | 0.09 |
| 40% loss and 80 ms at every relay | 0.01 | 0.01 | 0.02 | 0.01 |
| 30% loss in bursts of 200 ms at every relay | 0 | 0 | 0 | 0 |

The three seeds pass, and so do 500 others, as before. `relays-with-lossy-input.yaml`, which is 61100057's scenario, still misses on a later seed, and remains an expected failure.

**Cost.** In the last two rows, video froze for 0.1 to 0.2 points longer.

**Test.** `TestViewersLeaveARelayWhoseParentsPassHeartbeatsButLoseAudio`.

## A core whose peers are late

In seed 64000153, viewers fail over to a region whose links to the others take 836 ms. The first guess blamed their choice of relay, but that relay had a live path: its region's core, which the teacher reached directly.

**Cause.** A publisher feeds a third core only while that lacks the primary's stream. Once the late heartbeats arrived, the core reported the stream again, and the teacher stopped its copy.

**Fix.** A core reports that it reaches another only if that one's heartbeats take at most 300 ms, and publishers feed a core that reaches none.
Reporting no teacher's core instead worked equally, but that field also moves viewers and decides on replacements.
Simulated over 8 seeds, the longest silence on a live path fell from 1,700 to 420 ms. With the teacher's region 500 ms away, or all cores 270 to 330 ms, clean viewers lose no audio, as before.

**Cost.** A third copy of the audio on the uplink during such a delay. **Test.** `failover-to-delayed-relay.yaml` in `TestRegressionScenarios`.

## A node whose class clock is behind

Seed 53662 adds a core while the first one's packets to other nodes take 163 ms longer. The new core measures a class clock that is behind by half of that, and its relays follow it.
A lossy viewer allowed only for the error of its own hop, so its 920 ms were over a second.

**Fix.** A node's report carries how far its clock may be behind, if that exceeds 60 ms, which no route between two regions of the reference does. A viewer adds that to its own bound, and shortens its delay.
Simulated, 9 of 64 seeds of `core-added-beside-delayed-core.yaml` failed before, and none does now. Nothing changes in how clocks follow each other: a speaker who refused a lagging core's clock would send frames from its future.

**Cost.** Behind a symmetric route of over 120 ms between nodes, lossy viewers have about half of that round trip less for repairs. **Test.** That file in `TestRegressionScenarios`, and `TestOnlyALongLagOfAFollowingClockIsReported`.

## Long bursts between nodes (open)

Seed 72100107 at intensity 5 loses a second of the teacher, with or without that fix. Shrunk, its relays' links lose 39% in bursts of 609 ms on average. The checker counts such a link as alive,
and excuses only an access link's blackouts, so part of the miss is unavoidable. `long-bursts-between-nodes.yaml` is the expected failure.

**No sender can meet the limit there.** The class has one relay, whose link is in a burst 39% of the time, and the rest of a burst is exponential with a mean of 609 ms. A frame is lost if that rest exceeds a second,
which has the probability 0.39 × exp(−1000/609) = 7.5% even without any other delay. The row allows 1%, and the worst of 8 seeds loses 12%.
Likewise in `downloads-fill-deep-queue.yaml`: every packet waits 1.6 s in a first-in, first-out queue that other senders keep full, so none arrives within a second. Both rows stay failing.

## A path that carries only 300 bytes

In `relays-with-lossy-input.yaml`, five of six relays get only such packets, and a viewer stayed at one for 5 s.

**Fix.** Once the teacher's audio to a relay has stalled, the parent sends all audio in datagrams of 244 bytes, and a large probe every 250 ms, until a large datagram arrives. If none does, it withholds heartbeats again, so that viewers still leave.
Simulated, 8 seeds, in percent:

| Version | Teacher on time | Viewers with a long silence | Video frozen | Speakers on time in `hubs-with-small-mtu.yaml` |
|---|---|---|---|---|
| Before | 94.8 | 14 | 8.7 | 99.96 |
| Small datagrams for the teacher's overdue frames, with heartbeats | 99.2 | 0 | 11.9 | 99.68 |
| **Kept** | 98.9 | 0 | 7.6 | 100 |

Of the remaining loss, 0.6 points are excused, and the scenario has many other faults. Frames of over 64 kbit/s do not fit.

**Cost.** After a stall, up to 35 kbit/s of probes for each relay and class, and more headers. **Test.** That file in `TestViewersLeaveARelayWhoseParentsPassHeartbeatsButLoseAudio`.

## A discarded measurement replaced the lag

A reading of the code found that a viewer took a new parent's lag even if it discarded that parent's measurement, as it does behind a queue. The clock then stayed behind by the old parent's error, and its bound said 0.
A retained target now keeps the larger lag. `TestDiscardedMeasurementKeepsTheSourceLag` shows it; no whole class was seen to.
