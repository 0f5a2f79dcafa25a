# One rule for finding the teacher

This supersedes the searches in [k23-partition-at-replacement.md](../bugs/k23-partition-at-replacement.md), [k29-replaced-teacher.md](../bugs/k29-replaced-teacher.md) and
[waiting-room-search.md](../bugs/waiting-room-search.md).

## Problem

A viewer could learn what another relay has only by a DTLS handshake. Three searches rationed that question: all candidates at once on a stale path, one probe
in 7 s without a quorum, and a sample of 16 viewers after a replacement. The first overloaded the relays, and the other two were slow.

No sample can work. A viewer may be the only one who reaches the teacher's side, and T19 gives it 3 s. So every viewer must keep asking every relay about
which its own side knows nothing. The designs differ in what that question costs.

## Options

**Conditional dials.** A viewer sends ICE checks to all its other relays, which answer only once they have the teacher. Browsers control the pace of those checks, so
this was prototyped there first (`experiments/conditional-dial.mjs`: seven unanswered dials for 12 s, measured).

| Browser | Checks a second | Uplink | Longest pause of one dial |
|---|---|---|---|
| Chromium, two runs | 107 and 113 | 275 and 288 kbit/s | 0.6 s |
| Firefox, one run | 4 | 10 kbit/s | 5.7 s |

Chromium takes most of a narrow phone's uplink for the whole absence, and without a quorum also during a lesson. Firefox pauses for longer than T19 allows.
The server's half was therefore not built.

**Relays search (chosen).** A viewer lists its candidates to its relays, which probe them over the mesh for all their viewers together. The viewer dials only the
*leads*: candidates that no connected relay reaches, or that have a better path. It needs nothing new from a browser.

| Variant | Why not |
|---|---|
| A relay announces one result in its heartbeats | Viewers have different candidates, and a list of node IDs would be in every heartbeat |
| A class-wide budget of viewers' probes | It is the sample again |
| Probes on idle media connections | One handshake for each class, worker and relay, where the mesh needs two for each pair of processes |
| Keep every former core as a peer | Not built. It changes tickets, the disk format and attendance, and every such class would miss a core for good |

The same probes carry a lease, which shrinks by a third at each hop. That replaces the distance vector by which relays gave up an empty class. Gateways no longer keep a
silent core that may have the teacher, because the search now covers a replaced one. Renewals list relays from two pools for each class, which bounds the probes.

## Results

| | Before | After |
|---|---|---|
| Handshakes for each waiting viewer, `absent-teacher.yaml` with 500 viewers (simulated) | 8.1 | 0.01 |
| A teacher at a replaced core is heard, six relays (simulated) | 4 to 9 s | Within 3 s |
| The only viewer leaves a replaced teacher (simulated) | 7 s for each candidate | Within 3 s |
| Frozen video on overloaded relays without a core and the quorum, `experiments/small-classes-without-a-quorum.yaml` (simulated, one seed) | 79% | 84% |

The last row is the cost: a probed relay subscribes to the class's audio, so small classes spread to more relays.

Measured with `classroom-bench run scenarios/absent-teacher.yaml`: 16,200 viewers, and nine CPUs for all servers. The first row is commit `a8e21d52`, which has the old
searches and the checker's rows for T20. **Every run is inconclusive.** The host withheld 11 to 24% of the 32 CPUs' time, and the generator was up to 0.9 to 1.8 s late.

| Seed | Handshakes for each waiting viewer | Other classes' audio on time, clean and bad links | Clean viewers hear the teacher, p99 |
|---|---|---|---|
| 3701, before | 4.6 | 80.4%, 63.2% | 1.64 s |
| 3701 | 0.23 | 99.96%, 99.77% | 0.72 s |
| 3702 | 0.71 | 98.84%, 96.92% | 0.62 s |
| 3703 | 0.96 | 99.71%, 98.83% | 0.63 s |

The lost audio rises with the withheld time, but no run shows that T1 holds without it. With 400 viewers, the scenario passes on real processes.
With 1,800 and all servers on one CPU of a busy machine, it was inconclusive too: 0.31 handshakes, and 99.4% of the audio on clean links, whose worst loss followed the teacher's return.

**The code did not shrink.** The change removed 429 lines and added 453, tests apart, and a later cleanup removed ten more. About 20 of the new ones are for the backoff of redials and for dropping a deleted core.
Two attestation kinds, `SearchLevel`, `ViewerDistance` and `RequiredCore` are gone, and one chunk and one mesh message are new.

**Wrong guesses.** The first version still made 32 of 70 viewers dial: a standby can report the teacher's departure just before the primary does, and was then replaced.
A later one searched whenever datagrams arrived without a heartbeat, which a relay also withholds from a child that it does not hear.

## Two swarm seeds

**96700968.** Two sessions of the teacher joined 3 ms apart, on different sides of a partition. The earlier one opened an epoch, so a viewer who reached both sides left the
later one for 18 s. While a core is missing, heartbeats now name the teacher's session, and one that awaits its epoch outranks every earlier one.
Comparing sessions only when neither side has a quorum did not fix the seed.

**96701023.** The first guess was that the core refused the teacher's frames. A trace showed that they reached the viewers in time. The teacher had joined behind an uplink queue of
250 ms, so its clock was about 100 ms ahead, and viewers with a delay of 900 ms played everything just after 1 s. Asymmetry cannot be measured, so a teacher now assumes at most
80 ms for the downlink. On a symmetric round trip of 300 ms, its clock is therefore 70 ms behind.

## The last cases of K23

**A teacher who reached only a replaced core lost the speakers.** The successor held the epoch, and its watermark could not reach that teacher. Playing speakers without it could make seven audible.
Taking the successor's events from a relay was rejected, because the teacher's client also stamps and restores events. But it needs none: the speakers stop only once its own core has learned of the new epoch, and that core still delivers their audio.

While its core has speakers and no quorum, and is replaced or lacks a current watermark, the teacher now keeps idle connections to its relays, and takes the watermarks from the answers to its pings.
It accepts only those of the epoch that its core has named, and none from the future, so a stolen relay cannot outrank the true ones.

The first attempt only dialed the relays, whose idle heartbeats never reached playout. The cost is a handshake and two pings a second for each of the teacher's relays, in that state only.
A teacher who reaches neither a successor nor a relay has no path to the holder. `TestTeacherWhoReachesNoSuccessorOfALiveCoreHearsTheSpeaker` also checks that a release stops the speaker.

Two other cases are fixed:

- **A core that was replaced before disk format 7** is in no record. For a change without that record, a relay now takes every core of the cluster as a last candidate.
- **A core that has missed its new address** was found only through a gateway. Each dial of a core now also asks it for its addresses over the mesh.
