# Runs on many machines

**Problem.** In an attempt on 254 slow machines, a fault found no target because no readings had arrived. The control machines ended their shares, and the others hung.
In the runs that finished, `merge` took three minutes, the proxies took 45 CPUs, and the table of where the time goes needed outside scripts.

Unless a figure says otherwise, it is measured on four CPUs of a shared machine.

## One failure ends all shares

Each machine holds one HTTP request open at the first. Its reply is the first failure, and a request that breaks off is a death. Polling would have needed a timeout, which a
machine that is only slow exceeds. The kernel answers TCP keepalives for a stalled process, so only a dead or unreachable machine ends the run.
After `kill -9` of one of seven shares, the other six had exited within 0.2 s, each naming it. A silent machine was at first given 15 s. A run on 35 machines then ended without a report, because the first machine's interface was [full](full-links-between-nodes.md) and dropped all probes, so it now gets a minute.

A node without a reading keeps its previous one. A fault that still has no target is skipped and fails a row, so the run's other results survive.

## Merging

On 254 synthetic summaries of 0.3 to 2 MB with 300 stalls each, `merge` took about 60 s: half to decode JSON on one CPU, and a third to compare every miss with every stall.
It now decodes on all CPUs and counts the stalls by capture time once for each class. It took 22 s on four CPUs with the on-time part and both output files, for 64 s of CPU time,
so about 5 s on 32 CPUs (extrapolated). A real run on 254 machines merged in 10.5 s on a loaded machine. The counts of misses in stalls were equal. The HTML report had 54 MB of marks, and now shows the 24 longest stalls.

## The table

The split of a role's time into logic, sending, receiving and cipher needs profiles. The report has what the kernel accounts for without them: own code, kernel, and the wait for a CPU.

## The proxies

With 37 nodes in six regions and four classes, over a third of the proxies' time was the Go runtime waking threads.

| Change | The coordinator's CPUs |
|---|---|
| Before | 0.47, 0.46, 0.44 |
| The UDP loop wakes once a millisecond and uses kernel receive times, and TCP writes wait for a tick of 4 ms | 0.35 |
| *Rejected:* that tick. It also batches the servers' wake-ups, which would flatter their CPU time against older commits | |
| The same loop, and two processors for the coordinator during the run | **0.30** |

What remains is mostly system calls. On an audience machine, only hubs receive media through a proxy, so most of the 45 CPUs were probably the control connections' messages (estimated from the counts).
Those need the delay as long as they exist. Machines with regions need no proxy at all, but then a lost region's viewers fetch their video across the test network.

## Tracing the slowest viewers

The causes of the first runs' tails were only inferred, because a summary has histograms and one worst sample for each row. A trace of every packet would not fit 400,000 viewers.
Each viewer now samples its source twice a second, and the checker lists its interruptions. Only clean links are traced, because their links explain no miss. The interruptions are summed by node, class,
machine and second, so a summary's size still does not depend on the audience. The printed cause is only a coincidence within two seconds, and on a busy host most seconds have a stall.
