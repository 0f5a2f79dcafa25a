# A viewer whose downlink collapsed lost up to 0.7 s of the teacher

**Found by** an independent, model-run check of clients' records, with a fall from 5 Mbit/s to 100 kbit/s and a queue of 200 ms. A fall to 150 kbit/s lost nothing.

**Cause.** On a wide link, the audio and the heartbeat fill the last datagram of a batch, so that the batch takes one segmented send. The full queue drops exactly
that datagram. The standby's small ones pass, so the viewer fails over, and the new relay floods the link at the inherited estimate.

Simulated, 30 seeds of 18 s:

| Option | Teacher lost, % | Viewers who lose over 1%, % |
|---|---|---|
| None | 0.54 | 21 |
| A batch with a repair starts with the audio | 0.45 | 17 |
| No video while a frame is 500 ms old and undelivered | 0.50 | 21 |
| A batch with late audio starts with it | 0.31 | 11 |
| Video without heartbeats makes the next parent start at 200 kbit/s | 0.25 | 6 |
| The last two together | 0.23 | 5 |
| Every batch starts with the audio | 0 | 0 |

Only the last is a fix: `Flush` would use `writeSegments` for nodes alone. It takes a second send for each batch. Measured twice with 800 viewers, a relay then
used 10.7 s of CPU time instead of 8.4 to 8.9. It was not adopted, because a relay without spare CPU time [loses far more audio](k56-mass-reconnect.md).
By extrapolation, it would also lower T17's ratio from 7.3 to 5.9, below the promised 6.5. And it fails five tests: half of the video is late in `TestNoFrameIsLostWhenTheMTUFalls`,
two count sends and datagrams, and two narrow joiners' scenarios miss speech or an event. Those failures were not traced.
Starting each batch of over two shards with a padded datagram of audio would keep one send, and also lost nothing in 15 seeds. But a clean audience then
takes 7% more bytes (1.20 for each media byte instead of 1.12), where the targets allow 1% to save CPU time. It was not kept.

**Fix.** Speech goes before CPU time. A batch of over two shards now starts with the teacher's audio, beside its smallest shard if that fits. That datagram has delta headers and a send of its own.
In 12 simulated seeds, the loss fell from 0.43% to 0. Padding it by up to a sixteenth of the batch did the same with fewer sends, but took 1.5% more bytes. Even a limit of 256 bytes broke T18 on one seed of `two-viewers.yaml`.

**Cost.** One more send in each tick with over two shards. The published figures of T17 predate this.

**Test.** `TestTeacherIsHeardThroughTheCollapseOfADownlink`.

**Still open.** An independent, model-run test on real processes found that this helps only behind a short queue. At 100 kbit/s, 94.8% of the teacher's audio was on time behind a queue of 1 s, and 81 to 82% behind one of 2 s.
The probable cause is the video that enters the queue before the first report shows the collapse. That stays listed under K55, with `downlink-collapse-behind-deep-queue.yaml`.
