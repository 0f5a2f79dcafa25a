# Shared bottlenecks and recorded links in the scenarios

## Problem

The reference links drop packets, one client at a time. No scenario showed the collapse behind a shared line, or the repairs that prolong a radio link's stall.
Both had been reproduced only with the kernel's queues and with a patched simulator.

## Shared bottlenecks

A bottleneck is one more queue in `netem`, in front of each client's own link, so the simulator and the load generator share its code and need no privileges.
The alternative was `tc` on the loopback interface, which the simulator cannot use. The price is that one generator process must run all clients, without batching.

With the media code of 35f0f1e9, `shared-link.yaml` gave these figures from 8 s after the cap (one run each):

| | Teacher's audio, % | Offered load |
|---|---|---|
| A kernel queue, 200 clean students (measured earlier) | 90.1 to 94.8 | 4.7 to 5.4 |
| This model on real processes (measured, on three shared CPUs) | 92.4 | 5.0 |
| This model in the simulator | 74.7 | 17.2 |

The simulator collapses much further. I did not find out why. Its servers never run out of CPU time, and their sends are exactly in phase.

A packet enters the client's own link when it leaves the shared queue. Adding the shared queue's delay afterwards would have been simpler, but it reorders packets while that
queue drains. Two servers' egress queues do deliver out of order, so a packet that overtakes skips the client's own queue.

T27's audio is a row of its own. A fault's window would have given it for free, but windows excuse late answers and changes of the epoch.

## Recorded links

Each trace has its own runs, so that its figures hold in any set of traces. The repository keeps the release's figures under a digest of each trace, and none of the data.
On the fourteen excerpts (Mahimahi's recordings from Winstein, Sivaraman and Balakrishnan, OpenNetLab's, and those of the Zhuge paper), three seeds of four viewers give these simulated figures:

| | Audio on time, % | Frozen, % |
|---|---|---|
| 35f0f1e9 | 91.8 | 20.3 |
| The oracle | 97.9 | 5.9 |
| T28's limit | 94.8 | 13.1 |

An earlier run with all traces in one class gave 92.1 and 20.8 for the release, and so limits of 95.0 and 13.3.

## Real pages

`make bench-browser ARGS=sharedLink` puts four Chromium pages behind one line of 600 kbit/s. In one run with the congestion window, each heard all 240 syllables of 30 s,
at most 982 ms late and with no gap over 10 ms, and showed 4 to 13 frames a second (measured).

With `ARGS=uplink`, a teacher's page had 600 kbit/s with 2% loss, and a student heard every syllable and saw 14.9 of 15 frames a second (one run). The only run of
`ARGS=stageNarrow` shows nothing, because the machine was saturated and the clean pairs had gaps too.
