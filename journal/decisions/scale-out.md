# Running one scenario on many machines

The harness ran everything on one host, where the load generator took the CPUs at a few thousand viewers. The brief needs 400,000.

## Design

**No machine commands another.** Each runs the same command with its index, and derives its nodes and clients from the scenario.
The difficulty is a fault such as "the busiest relay", which needs every machine's readings and one decision.

| Option | Decision |
|---|---|
| A coordinator that tells the other machines what to kill | Rejected: it is a remote agent, and a second mechanism beside `run` |
| Only targets that are known in advance | Rejected: the evening's faults are chosen by load and leadership |
| Every machine runs the same injector on the same readings | **Kept.** The first machine concatenates the readings of one time, and returns the same result to all |

Collecting readings takes up to 750 ms if a machine is dead, so the injector runs one second ahead of the clock, on the steps' planned
times, and its actions wait in a queue. They ran at most 18 ms late on 48 machines. The price: `after` and `drain`, whose time
only one machine learns, need `run`.

**Class records** went from every generator to every other, which is quadratic. They are now merged per class, on each machine and then
on the first, and return only to those that have the class. Clients are assigned in contiguous ranges, so a machine has few classes.

**Faults from outside.** Marks given to the merge cannot form cohorts: who was on the failed relay is known only at the time. So the
scenario lists those faults too, and the run only opens their windows. The actual faults came 0.3 to 0.4 s after the planned times. A recovery time
would then count the service before the fault, and always pass, so those metrics are left out of such a report.

**Viewers beside their relays.** A test machine carries a few hundred Mbit/s, or about 150 viewers. The gateway's choice depends on load and
cannot be predicted, and even a viewer moved to its relay's machine would fail over to a remote standby. So `--local-relays` replaces the list
after a real join. Placement is then not under test, and one standby takes all of a dead relay's viewers, where the gateway would spread them over 16.

## Attempts

All on virtual machines with an MTU of 1,500, whose processors differ by up to a factor of 2.

| # | Scenario | Machines | Result |
|---|---|---|---|
| 1 | `bench.yaml`, 300 viewers | 6 | Valid. Three rows of T2 and T3 in the kill's window missed, with few samples |
| 2 | `six-regions.yaml`, 900 viewers | 30 | Void: clocks drifted 7.3 ms against an allowance of 5.7. Found the next two items |
| 3 | The evening with 40,000 viewers, 1,670 in one process per machine | 12 + 24 | Void: 2.2% late timers, 541 ms of lag. T1 for the teacher passed on every link class even so |
| 4 | The same after touching 6 GB of each machine's memory | 12 + 24 | Void: 2.0%. Page faults were the wrong guess, although a first touch took 4 s per GB |
| 5 | 1,670 viewers per machine in 1, 2, 3, 4 and 6 processes, twice, with the counts swapped between machines | 2 + 6 | Below |
| 6 | 40,000 viewers, 1,110 in four processes per machine | 12 + 36 | Void: only 0.019% late timers, but three machines with cores lost 1.5 to 3.6 of their 6 CPUs to the host, and one proxy lagged 432 ms |
| 7 | The same without those three, 1,480 in five processes | 18 + 27 | Void: 0.16% and 128 ms |
| 8 | `six-regions.yaml` | 30 | Void: the second clock probe's noise, 3.3 ms, exceeded an allowance that had been cut to 2.7. It went back to 4 ms plus the uncertainty, which is stricter on the delays |
| 9 | 40,000 viewers, 1,030 per machine | 18 + 39 | Void: 0.49% and 422 ms, from six machines, most of which lost 0.7 to 3.5 CPUs |
| 10 | The same without those six, 1,210 per machine | 18 + 33 | Void: 0.012%, but one loop lagged 134 ms. `docs/performance.md#large-runs` reports this one |
| 11 | The same, with that machine given a lighter role | 18 + 33 | Void: 0.018%, and another machine lagged 143 ms. T8 was 638 to 837 ms on lossy links |
| 12 | `thousand-nodes.yaml` | 252 | Valid. One viewer of 72 missed T1, by joining through the dead gateway |
| 13 | `six-regions.yaml` | 30 | Valid. The cluster had 252 machines, so a partition took 1.5 to 5 s to reach all |
| 14 | `bench.yaml`, 300 viewers | 6 | Valid; 15 checks missed |
| 15 | 40,000 viewers, 950 per machine, on the best 60 of 69 machines by a 32 s trial | 18 + 42 | Void: 0.36% and 421 ms. The two worst machines had been unremarkable in the trial. T1 still passed over the whole run |
| 16 | The same without six more | 18 + 36 | Never started. It was launched while another scenario still used the first machine, which refused the early shares, and the rest waited five minutes for them |

Together they took about 290 core-hours. The full size was not tried: the rehearsal had not passed, and 2,040 CPUs for seven minutes, 240 core-hours, would
almost surely have given a void run.

## What appeared with separate machines

**Clock error against the stage's slack.** In attempt 2, clean speakers were on time for 88% of the stage's frames, and in the simulator for
over 99%. The median delay was 296 ms against 290: the stage played at 290 ms, and the 5.7 ms that the run adds for the clocks, with
the drift that it had not covered, crossed 300. The clocks ran up to 35 ppm apart. With chrony they stay within 0.3 ms, and the
error is half the machines' round trip of 1.3 to 3 ms. The stage's target was also lowered to 275 ms.

**A standby in the viewer's own region.** When the region was lost, three clean viewers were silent for up to 5.7 s. Their standbys had failed in earlier faults, they had
settled on one in their own region, and nothing replaced it. It takes two faults and six regions, and the simulator reproduced it. Clients now get nine relays
and replace such a standby.

**The generator's collector.** Attempt 5, share of late timers:

| Processes per machine | 1 | 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| Machines that lost under 0.2 cores to the host | 0.06, 0.13, 0.22% | 0.11% | 0.002% | 0, 0.05% | 0% |
| Machines that lost 0.8 cores or more | 3.2% | 7.2% | 2.0% | | 0.7% |

With one process every late timer was in the second of a collection, whose 50 ms of marking took all eight CPUs. More processes cost no more CPU time.

**Stolen time** decides validity. The first guess was that traffic through the test network causes it, because it hit the machines with cores first. But
audience machines with 11 Mbit/s lost as much. Choosing machines by an earlier run helped once and failed once, since it moves within minutes. The limit on the worst lag is
a maximum over all processes, so it gets harder with size: with one disturbed machine in 33, a run on 330 has no chance. The limit was left as it is.
Not tried: voiding only the affected machines' viewers, which would leave viewers out of the count; and pinning loops to CPUs.

**Keyframes in phase.** A machine's viewers share a class, and late timers recur with its keyframes, every 2 s.

## Found and passed on

- While two regions' servers were partitioned, a class whose viewers were unaffected waited 5 to 6.7 s for the acknowledgement of its strokes (attempt 7).
- A hand raised 0.1 s after the relay's death was answered in 546 to 594 ms on a clean link (attempts 6, 7 and 11).
- A machine with two cores doubled its egress, from 140 to 265 Mbit/s, for as long as some hubs were cut off (attempt 11).

## Open

- In attempts 13 and 14, over 1% of the clean links' audio moved from 500 to 900 ms of delay, and stayed for 20 to 40 s. Attempts 2 and 8 did not show it. Loss or jitter in the
  test network may have made those links look lossy; it was not examined.
- A share that the first machine refuses exits at once, while the others wait for it until their timeout.
- Summaries were at most 210 KB each, and 3.5 MB for 40,000 viewers. They depend on the classes and faults at a machine, so 348 should stay near 45 MB (extrapolated).
