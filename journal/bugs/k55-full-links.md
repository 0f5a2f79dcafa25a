# K55, K57 and K59: speech and video on a full, lossy link

**Found by** an independent, model-run test of narrow links. The scenarios are those of `TestKnownMisses`, at about 550 kbit/s with 35% loss.

**Cause.** The guess was that events reserve 60% of the link ahead of the speakers. That is a small part. About half of the lost speech
follows a burst that starts a trial of the standby, whose copy of the teacher then competes with the primary's repairs. Without any trial,
and with the best order found, 0.67% is still lost, where T1 allows 0.5%.

Simulated, 6 to 8 seeds, in percent. Differences below a tenth are noise.

| Option | Speech lost beside strokes | Handoffs with a skip | Verdict |
|---|---|---|---|
| Before | 2.2 | 39 | |
| The last copies of speech precede the events beyond their share | 2.0 | 33 | Kept |
| Old missing speech precedes all events | 2.2 | | Events were still missing at the end |
| Copies of events last | 2.0 | 38 | No clear gain |
| No share reserved for video | 2.2 | 31 | Freezes more |
| Copies start 150 ms sooner | 2.0 | | No clear gain |
| A trial ends sooner, a failover waits longer, or a burst never halves the estimate | 2.3 to 2.4 | | No gain |
| A trial starts after 600 ms | 1.1 | 27 | Too late for a relay's real death |
| A trial sends no copies until the primary is overtaken, and speech ranks higher | 1.5 | 32 | The teacher's loss through real deaths rose from 0.021 to 0.051 |

For video, reserving the teacher's share from 130 kbit/s of goodput instead of 200 lowered the freezes from 30 to 22%, against a limit of 10, and
doubled the lost speech. Letting a speaker's uplink carry video from 195 kbit/s instead of 235 left the picture frozen for half of the time.
Neither was kept. All of these rows remain expected failures.

## Students who share a link

A second attempt started from the [earlier detector](../decisions/bandwidth-estimator.md). Simulated, 30 viewers, one seed: the teacher's audio on time, in percent,
when the link becomes shared after 15 s / is shared from the start.

| Rule | 6 Mbit/s, queue of 250 ms | 12 Mbit/s, 500 ms | 25 Mbit/s, 250 ms |
|---|---|---|---|
| None (kept) | 75 / 71 | 78 / 67 | 97.6 / 97.3 |
| A least round trip above 200 ms counts as a queue, and for a minute any queue lowers the bound | 95 / 89 | 99.0 / 98.6 | 99.98 / 99.98 |
| Only loss behind a queue counts, and only on a link that was clean | 93 / 79 | 90 / 78 | 99.98 / 99.99 |
| The same, but not below 600 kbit/s until the loss exceeds 12% | 87 / 77 | 87 / 73 | 99.96 / 99.95 |

Late joiners never see the empty path, so they do not yield, and starve those who do. The first rule reaches them, but by its logic would
keep a satellite link without video. Beside a household's downloads, the others raised the teacher's frozen time from 1.7 to 10.7 and 3.5%.
`TestStudentsBehindOneLinkKeepTheTeachersAudio` is the expected failure.

## On stage at 100 kbit/s

**Cause.** A core served a student once for each audio frame, and headers took half of the link. Its tick of 80 ms began only behind a queue of
333 ms, and even then each datagram from the student caused another flush. Events starved too, so a released speaker stayed on stage.

**Fix.** The tick also applies below 180 kbit/s, and acknowledgements wait for it. Simulated, the teacher's audio on stage rose from 91.9 to 99.4%
at 100 kbit/s. At 160 kbit/s, the speakers' rose from 96.1 to 100%, and their median delay fell from 245 to 128 ms.

**Remains.** Three handshakes still overflow 100 kbit/s. Spacing them by 1.5 s changed nothing.

**Cost.** Such a student's lost uplink frames are reported up to 80 ms later.

**Tests.** The regression `stage-on-audio-only-link.yaml`, and the expected failure `stage-at-100-kbits.yaml`.

### One core for such a speaker (not kept)

The loss comes from the connections to the further cores. Simulated, 16 or 32 seeds, on time in percent:

| Option | The teacher, on stage | Speakers |
|---|---|---|
| Before | 99.35 | 90.0 |
| A quarter of the downlink's probes; no probes of the uplink; no copy to the standby core | 99.39; 99.34; 99.35 | 91.5; 90.7; 92.1 |
| Idle cores learn the capacity | 98.86 | 87.5 |
| Handshakes 1 s apart; that, without the copy | 99.52; 99.56 | 93.0; 93.5 |
| Only the teacher's core, and the others once it fails (`experiments/one-core-on-a-slow-link.patch`) | 99.97 | 97.6 |

The last meets T1 for the teacher. But when that core dies (`experiments/core-death-at-100-kbits.yaml`, 16 seeds), the speaker is heard again after up to 2.8 s in place of 0.6, against T15's 1 s.
In one seed, the new connection also started behind a full queue that never drained, and the student lacked the events of the last 9 s, which fails a safety row. So it was undone.

## The teacher's uplink falls to 100 kbit/s (open)

Audio shares a datagram with a shard, and a full queue might admit a small one. Giving it its own changed nothing: 99.76% on time with and without (`strokes-at-100-kbits.yaml`, 16 seeds).
A traced viewer lacks two frames from the first 200 ms. Behind a queue of 600 ms, their repairs would have to leave about 250 ms after capture, before any acknowledgement reports the loss.
