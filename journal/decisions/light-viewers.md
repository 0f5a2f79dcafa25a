# Light viewers

**Problem.** At full size the load generator took twice the CPU time of all servers, and its lag spoiled every large run. The target was 0.55 of
`35f0f1e9`'s CPU time (T17 e), and half of its memory.

## Result

**Both targets are missed.** These runs of `relay-loss.yaml` (8,800 viewers, 93% light) were measured alternately on an idle virtual machine with 32 AMD EPYC CPUs.
The new code is that before the last three rules below, and before the heap was collected earlier.

| Seed | µs a viewer-second, before / after | Peak KB a viewer | Timers 16 ms late | Verdict |
|---|---|---|---|---|
| 65101 | 1,465 / 1,111 | 510 / 402 | 6.1 / 0.63% | Inconclusive (T13) / passed |
| 65102 | 1,384 / 1,145 | 459 / 402 | 1.2 / 0.52% | Passed / inconclusive (a comparison of light viewers) |
| 65103 | 1,297 / 1,058 | 442 / 386 | 0.74 / 0.16% | Passed / passed |

The medians' ratio is 0.80 for the CPU time. The final code was measured in the same way:

| Seed | µs a viewer-second, before / after | Peak KB a viewer | Timers 16 ms late | Verdict |
|---|---|---|---|---|
| 65201 | 1,419 / 1,223 | 482 / 315 | 3.8 / 0.80% | Passed / passed |
| 65202 | 1,345 / 1,157 | 453 / 363 | 0.97 / 0.42% | Passed / inconclusive (T13's rows of speakers) |
| 65203 | 1,383 / 1,230 | 457 / 415 | 1.1 / 0.88% | Passed / passed |

That is **0.88** of the CPU time and **0.79** of the memory, and no comparison of light viewers failed. Between the two series, the heap's threshold fell from 2 to 1.5 times the live size, the buffer pool from
8 to 2 MB for each size, and the client got a low audio layer and new congestion control. Which of those cost the 8 points was not measured. Try the old threshold and pool first.

## Design

A light viewer is the real participant with the real transport, routes, requests and erasure decoder. Only the player differs (`playout/light.go`): it
queues no frame, and tells the checker on arrival when a full player would present it. The checker gives the frame the same mark as a played one, so
excuses, freezes, layers and fault windows are evaluated by one piece of code for both kinds. Failover and requests needed no code.

| Option | Why not |
|---|---|
| *Steady viewers*, which bypass the participant while their relay works (0.79 of a light viewer in a prototype) | A second copy of acknowledgements, pings and merging, which every change of the stream would outdate. It could not fail over |
| Blocks that are decoded once for each loop | A second assembler, for about 4% (estimated from the profile) |
| A judge with its own rows | The prototype had no excuses and no rule of what a link carries, and overstated freezes |
| A light viewer that becomes full when it is invited | Its buffer would be empty during the handoff. The teacher passes over light hands instead, and a storm's first twelve are full viewers |

## Where the CPU time goes

One `perf` profile of 700 viewers of `relay-load.yaml`, side by side on two CPUs of a loaded Xeon, in percent of the old generator's samples (measured).
About 11 points in each column are the stage's loop, whose clients are full (estimated).

| | `35f0f1e9` | Light |
|---|---|---|
| Kernel: sends, reads, polls and sleeps | 18 | 19 |
| AES-GCM | 6 | 6 |
| Link model, transport and loop | 12 | 12 |
| Parsing, merging and erasure decoding | 11 | 9 |
| Acknowledgements, routes and the actor | 13 | 9 |
| The player, and marking frames with their checksums | 16 | 8 |
| Prefetching | 10 | 8 |
| Evaluating the marks, which a generator with part of a class does after the run | 11 | 7 |
| Collector and the rest | 3 | 2 |
| **All** | **100** | **79** |

**Wrong guess:** the player was half of the cost. It is a sixth, and a light one still verifies every checksum. The target came from prototypes that also had a VAES
cipher, one socket for all viewers, no evaluation, and the bypass above.

| Change by itself, side by side on the same loaded machine | Ratio to `35f0f1e9` |
|---|---|
| The light player and no drift rows | 0.84 (one pair, without profile-guided optimization) |
| Routes updated every 400 ms, one `Advance` for the datagrams of 4 ms, shared decoded events, a shorter prefetch list | 0.82 (one pair). Their profile shares fell, but the ratio moved by less than its noise |
| A larger buffer pool, no allocation for held frames, and 250 viewers a loop instead of 100 | 0.78, 0.80, 0.78; later 0.88, 0.86 |
| `--shared-sockets` on top | 0.78 (one pair, directly after the 0.88) |
| *Rejected:* no prefetching for light viewers | 1.05 and 1.01 times the time with it |

**What stands in the way.** A quarter of the old cost is the kernel and the cipher. The rest is flat: no function but the prefetch has over 2%. Reaching 0.55 takes about seven
further changes of 3% each, or the bypass together with a shared socket. The most promising are one allocation for all of a viewer's objects, because
prefetching about 30% fewer lines saved only 20% and page walks seem to be the cost; shared blocks; edge-triggered polls (1.5%); and shared sockets toward a
machine's own relays on several machines, where they now need loopback addresses.

## Keeping light viewers from looking better

Each viewer's missed share of each row of frames is one sample. Welch's test compares the groups in each link class, at 0.001 over all comparisons.

- A pooled variance would fail sound runs: one outlier in a sample of 5% gives z = 4.4 with a true probability of 0.05.
- Plain Welch did fail one: 13 light viewers without a miss have no variance. The light group now has at least the sample's variance.

With thousands of viewers, any small bias fails a run. These were found by simulating half of the viewers as light, then swapping the halves, and by real runs:

| Bias, in percent missed by full / light viewers on clean links | Cause | Rule |
|---|---|---|
| Teacher's frames, 0.43 / 0.15 (simulated) | A full player shows a late first picture, and is then owed the late ones after it | So does a light one, up to 360 ms late. It now misses about twice as many at the start |
| Students' frames, 0.13 / 0.03 (measured) | A batched player reaches a speaker's last picture after the release | The checker cuts a light viewer's tracks at the release, and pictures 20 ms before it |
| Narrow speakers' audio, 0.008 / 0.000 (seed 65102) | Probably words that a release's provisional stamp cut. It was not reproduced | The same cut |
| Teacher's audio on bad links, 0.013 / 0.008 (simulated) | A full player's start has holes | A light viewer is owed audio from 700 ms after its first frame |
| Speakers' audio in an overload, 0.028 / 0.002 (simulated) | A full player starts at its timeout without the speakers, and loses frames near the limit | On a clean link, audio is owed after 300 ms. A speaker's frame must arrive 40 ms before the limit |

*Rejected:* expecting every picture from the first late one without showing it (0.9% frozen in a short run), and hiding a speaker's last 120 ms (1.5% of the frames),
and owing audio from the very first frame (0.03% of the speakers' frames in a run without any miss).

Light viewers are therefore a little worse: in the runs above, 0.73 to 0.88% of the teacher's frames against 0.43 to 0.62 on clean links, and 0.03% of its audio
against 0.006 to 0.03 on bad ones. **That can hide a Goal, and can fail a Must of the speakers that full viewers narrowly meet.** In the final series, clean light viewers had 2.4% of
the students' video frozen against 0.9% (seed 65201), and missed 0.27% of narrow speakers' audio against 0.11% (seed 65202, which failed such rows). Confirm those with `--full-clients`. When servers collapsed, the groups
agreed: 10.4% of the audio in both, and 24.2 against 23.5% frozen (one run).

The [run with 400,000 viewers](../measurements/huge-class.md) found two small biases, which are not traced.

One run of `hand-raise-storm.yaml` (seed 62257) failed the comparisons of video. Only 300 of its 12,300 viewers get video, so a lossy link class had about two of those in its sample,
and one viewer has no variance (inferred from the counts). Viewers with and without video now have a sample each.

## At full size

Four generators of the run with 400,000 viewers were profiled for 46 s. The kernel took 35% of their time (reads 13, sends 10, polls and sleeps 11), prefetching 11%, the cipher 6%, the link model and its queues
about 12%, and parsing, judging and the timers of the client 26%. The collector took under 1%, so the heap's threshold did not cost the 8 points. The prototypes' 0.58 to 0.67 for light viewers included a VAES cipher and
a shared socket, which are both declined: the first needs a copied object file, and the second makes the servers look 8% cheaper. Without those and the bypass, the remaining changes add up to about a tenth (estimated).
