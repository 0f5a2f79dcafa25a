# The peak evening on many machines

## Question

What fails at 400,000 viewers after the new flow control, congestion control and overload controller, and which cause is the worst?

## Run 1

Measured once with seed 86301, on the commit and the 256 machines of [the large class's second run](huge-class.md#run-2). The hosts took 0.6 CPUs at the median, 2.0 on a tenth of the machines, and 3.6 on the worst.
Viewers stayed on their machine's two relays, and sent no quality reports.

**The run failed 256 rows, and 111 on the 85 machines that kept time.** `35f0f1e9` failed 270 and 45. The report has gained rows since, and the hosts differ, so the counts compare poorly.
**No event was lost,** against 7,621 then. Two safety rows failed: one event was overdue, and two epochs changed needlessly. Neither was traced.

| Phase, in ms on clean / lossy links | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Join, until the first audio | 141 | 309 / 883 | 459 / 1,543 | 769 / 2,176 | 2,569 / 3,318 |
| Teacher's audio to the audience | 80 | 488 / 912 | 521 / 921 | 908 / 928 | Never |
| Voice to the stage | 80 | 167 / 274 | 233 / 351 | 449 / 618 | Never |
| Answer to a hand | 133 | 183 / 255 | 228 / 348 | 275 / 560 | 637 / 1,348 |
| Answer to a stroke or stage change | 133 | 310 / 430 | 477 / 595 | 1,062 / 1,393 | 2,548 / 1,863 |
| A core dies: speakers are heard again (4 samples) | 80 | 1,941 / 1,128 | | | 1,941 / 2,258 |
| A region dies: writes resume (7 samples) | 181 | 2,399 | | | 2,402 |
| A region dies: frozen video | 0 | 13 / 26 | 30 / 52 | 586 / 1,705 | Never |
| A region dies: speakers are heard again | 80 | 494 / 512 | 518 / 929 | 881 / 947 | 953 / 1,226 |

| Role | CPUs running | Computing | In the kernel | Queued for a CPU |
|---|---|---|---|---|
| 456 relays | 192.6 | 116.0 | 76.6 | 118.1 |
| 24 cores | 7.2 | 3.8 | 3.4 | 2.6 |
| 12 floor nodes | 4.9 | 2.6 | 2.3 | 3.1 |
| 6 gateways | 2.8 | 2.0 | 0.8 | 2.6 |
| 2 recorders | 1.1 | 0.6 | 0.6 | 0.9 |
| Generators; proxies | 295; 37 | 203; 17 | 92; 20 | 247; 47 |

Relays took 574 µs for each viewer-second, where `35f0f1e9` took 557 on other hosts. **So the gains on one machine do not show at full size.** Servers sent 448 MB for each viewer-hour.

| Missed on clean links, in viewer-seconds, by what it coincides with | Audio | Video |
|---|---|---|
| A stall of the students' machine | 2,899 | 212,551 |
| A fault | 957 | 73,112 |
| A stall of the teacher's or a core's machine | 22 | 56,621 |
| A stall of their node's machine | 75 | 8,066 |
| Nothing known | 1 | 290 |

The teacher's audio was on time for 99.982, 99.966, 99.951 and 99.937% from clean to bad links, and video on clean links was frozen for 1.6%.

## The worst cause

Twelve of the sixteen largest incidents began at 87 to 89 s, when a region died. Its viewers then take their video from standbys on other machines, and such a machine received up to 1.2 Gbit/s.
At an MTU of 1,500, these machines' network runs in a process and carries a few hundred Mbit/s. So the test's network may be the cause, rather than the product (inferred).
A small cluster can tell, by a region's death at two MTUs.
