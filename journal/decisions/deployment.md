# Deployment, status and the soak

## Configuration changes

Nodes read their files again on SIGHUP, and keep the old ones if anything is invalid. Polling was considered and dropped: it can read a
half-copied set of files, and the operator no longer decides when a step of a rotation starts. Keeping the list of nodes in the directory group
would spare the copying, but a node could not start without quorum. The price of files is that machines can disagree, so each node reports a digest
and `classroom status` compares them.

Status is pulled over the control mesh when somebody asks. Pushing it would make every gateway hear from every node all the time.

## On separate machines

`docs/operations.md` was followed on seven virtual machines of two cores with an MTU of 1,500: five servers in three regions, one added later, and a
workstation. They had no systemd, so nodes were started and signalled as the document says for that case. The unit has only passed `systemd-analyze verify`,
and the container file has not been built. NAT was not on the path, and IPv6 is tested on loopback only.

Measured, with a teacher and 30 viewers connected throughout:

| Step | Longest interval between two audio frames at any viewer (normal: 23 ms) |
|---|---|
| New HTTPS certificate, added machine, rotation of both keys | 26 ms |
| Drain of a relay, then a rolling restart of all 17 nodes | 43 ms |
| Replacement of a floor node's machine | 29 ms |

Drains took 0.1 to 1.1 s. The viewers' tokens had expired and their ticket key was retired before the restarts. The upgrade changed only the version
string, so it does not show that two different versions interoperate. A restore of all five replicas from one backup kept a ban from before it and,
as documented, lost one from after it.

## Power loss

`experiments/power-loss` uses only the public client. In each round `write` keeps four requests in flight (strokes, and every 50th a ban) and records each
acknowledgement. Then all machines lose power at once, with every write that was not synced; the writer's goes too, but keeps its record. After the restart,
`verify` joins anew and looks for each record in the snapshot.

| Round | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Acknowledged in the round | 2,856 | 400 | 1,160 | 5,100 | 168 | 720 |
| Lost, of this and earlier rounds of the class | 0 | 0 | 0 | 0 | 0 | 0 |

The cluster was healthy 1.2 to 1.7 s after the restart, without an operator. As a control, a build with `pebble.NoSync` lost the whole class and its 368
acknowledged requests, so the fault does drop data.

## Soak

Two runs were ended by what they found. All runs were measured on twelve cores that builds kept overloaded.

1. **Disk grew for as long as the run lasted.** Pebble's write-ahead logs follow the memtable's size: at 32 MiB, 250 MB were preallocated, and filling them would have
   taken most of the hour. At 4 MiB the store levels off within minutes. The sampler now counts blocks, since file lengths hid the preallocation.
2. **Every ended class stayed on its four hubs and both cores**: after 14 minutes, 9 classes on a core with 2 running, and one more descriptor each. A hub whose heartbeat is
   150 ms late dials a hub of another region, which recreates or keeps the class there, and that hub does the same. On an idle machine this dies out, which is why no test saw it.
   Hubs now dial no fallback for a class that has ended. A test that pauses a core every 4 s reproduces it.

The third run passed the command's rule on all 65 series after one hour: 23,210 visits, none silent, 100,932 strokes, 3,622 promotions and 29 ended classes.
Values are medians of the sum over the 13 nodes, and the last column is the last sample.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 | 30-35 | 35-39 | 60 |
|---|---|---|---|---|---|---|---|---|---|
| Live heap, MiB | 169 | 268 | 316 | 326 | 334 | 326 | 327 | 324 | 341 |
| Resident, MiB | 769 | 967 | 1,090 | 1,123 | 1,153 | 1,147 | 1,180 | 1,191 | 1,213 |
| Goroutines | 633 | 634 | 633 | 648 | 661 | 650 | 647 | 649 | 645 |
| Descriptors | 485 | 490 | 487 | 498 | 519 | 496 | 504 | 500 | 494 |
| Disk, MiB | 59 | 73 | 87 | 95 | 103 | 96 | 101 | 107 | 97 |

The first 15 minutes fill the event logs, and floor control keeps an ended class for that long. After them the heap, goroutines, descriptors and disk are level.
The floor nodes' peak resident memory is the least flat series: by thirds of the hour it was 180, 193 and 205 MiB; 159, 198 and 200; and 163, 175 and 199, with a live
heap of 57 to 59 MiB throughout. One hour does not show whether it stops at about 200 MiB. Pebble's cache was a wrong guess at the cause, since it holds only 8 MiB.

### The rule, revisited

A run of 60 s failed on the floor nodes' heap. That was the warm-up, so the command now refuses runs under 75 minutes.

An hour with 20 viewers on `ed38ccf` (measured, on a busy machine) had level heaps on the floor nodes: peaks of 66 MiB in the second third and 65 in the last.
It still failed two of 65 series by their peaks. A floor node's disk went from 66 to 82 MiB, but fell to 40 at both compactions, 21 minutes apart.
A relay's heap went from 22 to 27 MiB, and back to 19. A leak raises the minimum too, so the rule now requires both. It was changed after
this run, whose samples pass it.

The limit was 45 minutes at first. A second run, on `c8671a6`, was stopped after 44, and five of its series would fail even the new rule. Three are the
disks, whose last third held no compaction. Two are relays' heaps, which fell at minute 15, probably during a pause of the test, and filled again.
Every core and relay held just the two running classes at three inspections. No run of 75 minutes has been made.

### A run of 75 minutes

One run near 89e51b2, on a heavily shared machine, had 28,932 visits, none silent, and 37 ended classes. It failed the rule on one series of 65: floor-1's disk
peaked at 180, 220 and 273 MiB in its thirds. That series is a sawtooth, which fell to 103, 118 and 120 MiB after those peaks, so it suggests compactions and no leak.
Memory, goroutines and descriptors were flat. The rule is unchanged, and the run was not repeated after the changes to how deleted classes free their space.
