# K305: Students behind one link with a deep queue heard nothing

**Found by** a simulation that tested a lead about `detectForeignQueue`. Twenty students shared 6 Mbit/s with a queue of 4 s, and played no audio for the remaining 90 s.

**Cause.** A client stopped its video only if it had missed frames. A missed frame is counted when a later one plays, and behind a queue of over 975 ms none does.

**Fix.** A period whose heartbeats show such a queue on the last hop counts as starved. Simulated, the share of the teacher's frames that play in 95 s, two or three runs each:

| Link and queue | Before, % | After, % |
|---|---|---|
| 6 Mbit/s, 4 s | 6 | 92 to 95 |
| 2 Mbit/s, 4 s | 6 | 67 to 72 |
| 6 Mbit/s, 500 ms | 99.3 to 99.7 | The same |

The rest is K55.

## Classmates' video counted as a download

The lead was right in part. Some students miss no frame, and so keep their video. It holds a queue of 70 to 230 ms, which the others took for a download after 3 s. They reset their backoff and returned together.
That was the cause of a traced miss of `TestStudentsBehindOneLinkKeepTheTeachersAudio`. A queue now counts as foreign only if it exceeds 200 ms or loses packets.
That test then met its limit in 48 of 48 shifted runs, against 47. In `video-after-repeated-downloads.yaml`, all 48 viewers of 12 seeds regain video with both fixes, against 42 before.

A queue of 4 s also takes over 3 s to drain. Without any reset, the runs above played up to 6 points more at 2 Mbit/s, and up to 2 at 6 Mbit/s. That remains.

**Cost.** Another download that delays the link by a second now stops the viewer's video too, which is too late to show anyway.

**Tests.** `TestStudentsBehindOneLinkStopVideoThatDelaysItByOverASecond` and `TestShortQueueWithoutLossKeepsTheBackoff`.
