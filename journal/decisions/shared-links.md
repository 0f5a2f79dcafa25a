# Students behind one link yield video to each other's audio

This design was replaced by [congestion control in the relays](congestion-control.md).

**Problem.** Each relay session takes the other students on a shared link for a competing download, and claims half of the link. Thirty of them overfill it,
and all lose speech. Two [earlier attempts](bandwidth-estimator.md) changed the estimator, and could not reach late joiners, who never see the empty path.

**Decision.** The estimator is unchanged. The client asks for less (`participant/video_limit.go`), because it knows what matters: whether it misses the teacher's audio.
After three such half seconds in four seconds, with loss on its own downlink, it stops its video. Layers return one at a time, after a random backoff that grows with each stop.

The difficulty is a lone viewer after a bad spell, whose video must return at once. All figures are simulated, on one seed: 30 students, layers of 300, 600 and 900 kbit/s,
a queue of 300 ms, and joins after the link has its cap. They are the percentages of the teacher's audio played in minutes two and three / four and five.

| Rule | 6 Mbit/s | 12 Mbit/s | Harm to lone viewers |
|---|---|---|---|
| None | 78.5 / 80.6 | 85.0 / 85.9 | |
| Every stop is long, with periods of 1 s and a doubling backoff | 98.7 / 99.6 | 98.8 / 99.7 | Not run. Too slow for the test |
| The same with 0.5 s, quadrupling and more jitter | 98.6 / 100 | 99.2 / 100 | No video after heavy loss has ended |
| Only behind a queue, by the path's least round trip | 81.1 / 81.0 | 84.9 / 86.4 | None in the tests. That minimum expires |
| The same, by the session's least round trip | 80.5 / 82.9 | 95.5 / 96.0 | None in the tests |
| A first stop is long if the round trip falls after it | 93.9 / 96.0 | 98.3 / 99.5 | None in the tests |
| The same, by the frames' least transit time | 92.4 / 96.5 | 99.3 / 99.7 | 2 of 500 swarm seeds |
| The same, and only periods in which video arrives count | 80.6 / 80.5 | 89.3 / 91.8 | 0 of 800 |
| Only a second stop is long | 98.3 / 99.5 | 98.3 / 99.7 | 0 of 700, but heavy loss again. Too slow for the test |
| A first stop is long if video arrived and the transit time fell once the loss has ended; a second one always | 99.0 / 99.0 | 99.3 / 99.4 | On a lossy link the loss never ends, so a node's fault stopped video |
| The same, once no audio is missed | 98.5 / 99.8 | 98.5 / 100 | Heavy loss again |
| The same, but not above 60% loss | 79.8 / 78.6 | 86.2 / 85.0 | A full queue takes more than that from some viewers |
| **Kept:** instead, only while frames take over 160 ms | 98.5 / 99.8 | 98.5 / 100 | None in the tests |

The eighth row passed every test and did almost nothing. Only the longer runs with late joiners showed that.

**What remains.** The first ten seconds still lose 6 to 23% of the speech, the rest of the first minute up to 14%, and each return of video that overfills the link loses some more.
At 3 Mbit/s, which is 100 kbit/s each, minutes four and five rose from 73 to 96%, and at 25 Mbit/s from 97.5 to 99.6%.

**Cost.** A lone viewer whose link starves the audio twice within about a minute has no video for one to five minutes.
On a lossy link, two stalls of the teacher's own uplink can have the same effect, because the client cannot tell where a frame was lost.

**A node fault stopped video on lossy links.** The first version waited for the link's loss to end before it judged a stop. On a link that always loses packets, a node fault that cost
1.5 s of audio therefore cost 15 s of video or more. A stop is now judged once no audio has been missed for 2 s. The figures above precede that change.

## Video stayed off for minutes (K82)

Five of 3,000 swarm seeds ended with a recovered link and no video. The rule above guessed from the transit time whether the link was shared. It cannot know:
once all viewers have stopped, a shared link looks exactly like a single viewer's that has recovered.

**Decision.** The guess is gone. Every stop ends 1 to 3 s after the congestion, and the video is then on trial. A trial fails when the transit time has stood
80 ms above its base for half a second, which is before audio is lost. Only a failed trial lengthens the backoff, to 8 s and then 32 s.

Simulated on one seed with 30 students, layers of 300, 600 and 900 kbit/s and a queue of 300 ms. The cells give the percentage of the teacher's audio played
in seconds 10 to 60 / the second minute / the third. The workload differs a little from that of the first table.

| Rule | 3 Mbit/s | 6 Mbit/s | 12 Mbit/s | The five seeds |
|---|---|---|---|---|
| The guess | 81 / 93 / 97 | 92 / 96 / 98 | 97 / 98 / 99 | Fail |
| Trials, where starvation without video resets the backoff | 81 / 79 / 81 | 89 / 84 / 90 | 96 / 91 / 92 | Pass |
| Trials that wait for the queue to drain, and end 10 s after the last layer | 84 / 83 / 92 | 91 / 91 / 98 | 99 / 94 / 98 | One fails |
| The backoff quadruples, and halves after each 20 s of full video | 86 / 85 / 94 | 93 / 92 / 96 | 98 / 96 / 100 | Pass |
| It grows eightfold | 88 / 89 / 97 | 96 / 96 / 100 | 98 / 97 / 100 | Pass |

The second row failed because no shard passes a link that the copies of audio fill. In the third, a corrected class clock gave one negative transit time, which
then stayed the base. The base now has a lower bound, and follows the route within about half a minute.

The table's trials began after 0.5 s, and failed after a second of queue. That missed the limit of `TestStudentsBehindOneLinkKeepTheTeachersAudio` in 9 of 24 runs with shifted joins,
where the guess had missed it in 2. Half a second of queue gave 1, a first backoff of 1 s gave 5, and both, which were kept, gave 1.

## The first backoff is half a second again

That first backoff of 1 s had needed longer limits in the unit tests, and the shared link's test had pooled eight runs. Both are strict again, and each of the eight runs must pass.
The runs that failed had viewers who kept their video behind a full queue, because they themselves seldom missed audio.

Simulated. The second column counts misses of the test's limit in 32 runs with shifted joins. The others give the percentage of the teacher's audio played in
seconds 10 to 60 / 60 to 150, as means of three runs. Catching up can exceed 100.

| Rule | Misses | 3 Mbit/s | 6 Mbit/s | 12 Mbit/s |
|---|---|---|---|---|
| Before | 4 | 93 / 93 | 93 / 96 | 99 / 97 |
| A first wait of 1 to 2 s, all layers at once if no queue has drained, and the first sample as the base | 5 | 85 / 94 | 91 / 96 | 97 / 96 |
| And one starved period stops video once a queue has stood for 2 s | 0 | 86 / 94 | 92 / 94 | 100 / 100 |
| And a first wait of 0.5 to 1.5 s | 0 | 87 / 94 | 93 / 96 | 99 / 99 |
| **Kept:** that, but all layers return at once only after 2 s without a miss, on a route that was never faster | 0 | 87 / 94 | 95 / 98 | 101 / 100 |

The cost is the first minute at 3 Mbit/s, which is 100 kbit/s for each student.
The base has since started at the first sample, as in the fourth row, so that a long route gets its video back after a failover.

One of 40 runs then missed the limit again. Viewers with few losses of their own kept their video behind a queue of 400 ms. Now any missed frame stops video once a queue
of 200 ms has stood for 1 s, whatever the packet loss. None of 64 runs misses, and a lone viewer's own queue of about 100 ms no longer counts.
Single runs gave 85, 93 and 99% in seconds 10 to 60, and 97, 99 and 99% in the third minute.
