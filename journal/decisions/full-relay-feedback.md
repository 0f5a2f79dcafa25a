# A full relay must not answer congestion with more load

This continues [One overload controller](overload-controller.md). Under its rules, `overload.yaml` served 69 to 95% of its viewers, and one run lost an event.
A line of the controller's state every 500 ms, beside `GODEBUG=gctrace=1`, showed the causes below.

## The lost event

The original run was not kept, so its own cause is unknown. Simulation reproduced two ways in which a connected student on a bad link loses an event.

| Trace | Cause | Change |
|---|---|---|
| `overload-four-times.yaml` at a tenth of its size, seed 301, student-530, who was served | All acknowledgements of 1.7 s were lost. After 1 s of silence the relay counted the student as absent, and sent each event only once. That limit assumed an acknowledgement every 50 ms, and the minimal service has five a second | Such a link is absent after 2.25 s |
| 40 waiting students at 40% loss: one had no event for 22 s | A waiting student sends 1.5 packets a second. Nine losses closed the connection, and the relay refused the next dial. The client heard the events, so it saw no reason to ping more often | It pings faster once its pings go unacknowledged |

What remains is the tail of the repairs (K311). At 20% loss the longest delay is 1.25 to 2 s, and at 40% it is 1.75 to 3.25 s (simulated, 40 students for 30 s).

## Why listeners were suspended

| Suspect | Finding (measured) |
|---|---|
| The garbage collector | A collection of a 100 to 190 MB heap lasts 150 to 340 ms and takes half of the worker's CPU, every 3 to 8 s during the joins. That is a lag of 100 to 400 ms. Alone it suspends nobody, but a worker without idle time never catches up |
| Handshakes | One takes 0.75 ms in the DTLS library, of which 0.33 ms is cryptography. At 210 a second they need a fifth to a quarter of the CPU |
| The generator | On three CPUs it carries 4,000 viewers. With 8,400, a quarter of its timers are late, and the run shows nothing |
| **The handshakes' guaranteed share** | A worker without video gave them 20% of its time, and counted that as spare. Its reserve is 12%. So it never saw that it was full, and admitted students until the lag suspended them |
| **The waiting list's release** | When the load dipped, for example while the speakers paused, a fifth of all students were admitted in each 100 ms. In one run 1,700 started within 4 s, and the lag then suspended 4,700 |
| **The size of a suspension** | It followed the lag's peak, which is mostly a collection's |

Handshakes now get four fifths of the time that listeners leave, and the controller subtracts their measured share from the load. While a worker refuses dialers, those in its queue get 2% in place of 10%.
The waiting list drains in proportion to the room, and a suspension follows the lasting lag.

## The minimal service's tick

The tick followed the estimate of the loss. That estimate starts at 0 and has 40 prior samples, so at seven packets a second it is half of the truth after 6 s. New viewers on bad links therefore **missed T1 on an idle relay.**
The table is simulated, with the minimal service forced, 400 viewers in equal shares of the four link classes, joins over 20 s of 40, and five seeds.

| Rule for a link that is not clean | Teacher's audio on bad links, % | Viewers with 99%, % | Visits a second, all links |
|---|---|---|---|
| By the loss estimate (before) | 99.832 | 98.1 | About 6.0 |
| 240 ms, and 80 ms while audio of 440 ms is unacknowledged | 99.918 | 99.25 | Not counted |
| **200 ms, and 80 ms from 400 ms on (chosen)** | **99.972** | **99.85** | 6.6 |
| The same, but a visit is skipped if the acknowledgement has come | 99.928 | 99.0 | 5.8 |
| 200 ms, and 80 ms from 330 ms after the first send | 99.895 | 99.2 | 5.9 |
| 290 ms less 500 ms times the loss, and 80 ms from 290 ms after the first send | 99.942 | 99.45 | 6.2 |

**Wrong guess:** feedback would save visits. A link with bursts needs an attempt every 80 ms for most of a frame's life, so the rule buys quality with a tenth more visits.
It also brought a feedback loop of its own. Audio that reached a late relay was already old when it was first sent, so every link stayed at 80 ms, and visits rose from 4.5 to 12 a second.
Clean links now shorten their tick only while no acknowledgement arrives, and no tick is below half of the round trip.

Bundles on lossy links cost no attempts, because a bundle expires with its newest frame. With them and the new tick, a listener of the reference mix takes **94 µs a second in place of 109**
(measured once each on a shared Xeon, 4,000 listeners, minimal service forced). The goal of 75 is missed. A third of that time is the kernel's send, a third receiving, and a tenth cache misses before a visit.

| Not built | Estimate |
|---|---|
| An acknowledgement for every second batch on clean links | It saves 3.3 µs a visit. The second attempt must then leave without feedback, which costs 2 µs |
| A clean tick of 480 ms | 7% less, but it needs a repair timer for each visit, and leaves little for a collection |
| Closing the standbys at a full relay | About 7%, since the first third of the viewers has one. It gives up their failover |

## Refused students

A refusal costs about 18 µs (estimated), of which 40% opens the ticket. At ten times the capacity, checks took a quarter of the relay's time. A dialer without an answer repeats its check 5 to 20 times a second,
so dropping checks saves little. A longer retry delay would help only Go clients, because a browser cannot read it, and it conflicts with T21's recovery within 5 s.

A worker that was 300 ms behind its socket dropped all students' packets. In the first run at ten times (measured, not reproduced), a relay lost 8,400 of its 9,000 connections within 4 s, which fits their timeout. It now drops only new dials.
A refusal from 60 ms of lag on, in place of 30, let so many wait that a failover suspended earlier listeners (simulated), so it was reverted.

## Results

All runs are measured on real processes. The large ones had 32 EPYC CPUs, whose hosts stole up to 13% of the time. No run alternated with the earlier rules, so none of them shows a gain.
*Interim* is the code before the changes to the waiting list's release, the suspension, the queued handshakes, the stale input and the repair loop. Its runs shared the machine in pairs.
*Final* also had `experiments/stalls-after-a-failover.patch`, which was then not applied.

| Scenario | Code, seed | Viewers | On time, 4 to 15 s after the last arrival | Missing events | Late timers | T21 |
|---|---|---|---|---|---|---|
| `overload.yaml` | Interim, 64401 | 16,800 | 87% | 0 | 1.7% | Missed |
| | Interim, 64402 | | 99.5% | 0 | 0.4% | Missed: 99.4% on bad links, and 94.7% of the viewers had 99% |
| | Final, 64411 | | **90%** | 0 | 0.006% | **Missed.** A sixth waited until 11 s after the last arrival. Nobody was suspended |
| `overload-four-times.yaml` | Interim, 64401 | 22,400 | 7,873 listeners | 0 | 6.2% | Missed, after a suspension |
| | Interim, 64402 | | 15,522 | **7,** on bad links | 4.7% | Missed, after a suspension |
| | Final, 64411 | | **12,292** | 0 | 0.03% | **Missed:** bad links had 99.85%, video took over 5 s to return, and a viewer dialed 3.5 times. The other links kept T1 |
| The same with 56,000 viewers | Interim, 64401 | 56,000 | 407 | 1,312,551 | 6.1% | Collapsed |
| | Final, 64411 | | **5,956** | 0 | 7.3% | **Missed:** 35% of the 16,800 who can be served, after a suspension |

![On-time listeners against load](overload-goodput.svg)

The plot's green points are one run each of the final code on the small relays, with the seed 64412, all at once and with 13% of the time stolen.
From half to ten times they had 400, 800, 1,600, 2,327, 2,142, 2,041 and 1,694 listeners, and no missing event. At ten times that is 53% of the earlier ideal of 3,200, against 42% and 98 missing events.

**The cost is capacity.** At four times the small relays served 2,142, where the earlier rules had served 2,930 to 3,096 on another host. In `overload.yaml` a worker called itself full at 6,200 listeners
during the arrivals, and later served 8,100 at a load of 0.85. The subtracted share of the handshakes is their computation's lowest fifth, about 12%, and their real cost with the collections is about twice that.

| Other scenario | Result |
|---|---|
| `slow-machines.yaml`, T29 (a), five CPUs | Four of eight runs passed: 64301, 64321, 64322 and 64341, but not 64302, 64323, 64342 and 64343. Only the last three seeds had the final code. Three of the misses are bad links alone, with 99.1 to 99.4% in the fault's 10 s. In the fourth, a collection of 280 ms met the fault's first second |
| `relays-lose-cpu-time.yaml`, simulated, seeds 701 to 708 | Two fail, both on joiners before the fault. No clean viewer misses a frame during it |
| `relay-loss.yaml` and `cold-reconnect.yaml`, with `slow_cpu` of a third on every relay | Both passed with the seed 64411, although 5 and 10% of the timers were late. With 16 CPUs each and 29 to 47% late timers, both had failed |

The controller is **not simpler.** It lost the assumed load of a crowd, one case and the loss formula, and gained a measurement and four constants.

## Next

1. Measure what the handshakes really take, as the process's CPU time less the loop's. That should end the waiting at three times.
2. Video returns only once no student queues for a handshake, which takes 5 s after four times.
3. Let the selector pause between the dials to relays that refuse it. That helps browsers too, and is the only lever at ten times.
4. Shed video in the first late period if the lag grows, for the bad links of T29 (a).
