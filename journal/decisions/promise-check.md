# An independent check of the promises

Two earlier black-box checks found faults and were not kept. `promises/` is the third, written from the brief, the docs and `go doc ./client`.

## Telling links apart on loopback

Every process dials from 127.0.0.1, so a firewall cannot tell a relay from a client.

| Option | Result |
|---|---|
| Match the socket's group ID | Not tried: `unshare --map-root-user` maps only one |
| A namespace and a veth pair for each node | Not tried: it needs a holder process for each restarted node |
| A copy of the cluster file for each node, in which node S reaches node D at 127.0.S.D | Chosen. A local route makes that the source too, so wildcard sockets answer from it without NAT |

The kernel had no netem, so a TUN device delays the packets between regions and those of lossy clients, about 16,000 a second (measured).

## Failures of the check itself

| Seed | Report | Cause |
|---|---|---|
| 1, 28 | A grant without an event; 470 ms on stage | A speaker who reloads resumes the grant without a request, and then settles like a handoff |
| 12 | Two accepted invitations, one grant | Concurrent calls of `AcceptInvitation` share a grant. The workload now serializes them |
| 12, 13 | Lossy viewers lost up to 0.5 s of speech when floor nodes restarted | The restarts starved the goroutines that delay packets: a queue of 2,605 in place of 300, and TCP timeouts on all links between regions. The recorder's timers showed nothing. The first guess, a packet storm, was wrong. Late packets now count as lag, and nodes run at a lower priority |
| 13 | Video from a session that had opened no epoch | The product had just begun to continue a closed session's epoch. The rule allows that, and still requires every earlier event |
| 22 | An unban without an event | The ban had never committed |
| 25 | Delayed packets up to 885 ms late | `os.File` serializes writes, so one preempted writer stalled every link. With plain writes, 0.02 to 0.04% were late in place of 0.2 to 3% |
| 26 | A frame without consent | It ended 13 µs before `AcceptInvitation` and was published after it. The rule now compares the order of the two calls, with no tolerance |

## Does it see a real loss?

With all five floor nodes returned to disks that were 4 s old, which the product says it cannot detect, seed 23 failed nine rules:
352 samples of strokes, 23 of stage changes, 17 of hands and 30 of quiz answers (measured).

## Results

| Runs (measured) | Faults | Requests | Frames played | Result |
|---|---|---|---|---|
| Seeds 31 to 41 on 8 CPUs, commits `324f368` to `c787713` | 145 | 171,000 | 26.6 million | Every sampled rule held |
| Seed 830 on ten virtual machines in three regions, commit `d4bda54`: power loss of a machine, a region and all, a pause, and two partitions | 6 | 15,009 | 2.6 million | Every sampled rule held. The two about a lost quorum had no samples |
| Seed 42, commit `d2a52fc` | 13 | 15,047 | 2.4 million | `speakers-stay-on` failed. A clean viewer who joined 1.2 s before an inbound cut of its region kept the teacher's audio, but stayed on its relay for 3.6 s without events, video or speakers. The others there moved within 1 s |
| Seed 43, commit `4308cbd` | 14 | 14,427 | 2.5 million | All 25 rules held |

The finding of seed 42 was reproduced in the simulator: a fresh joiner has no standby yet. It now dials one at once while its parent lacks the teacher's video,
which returns after 1.0 s instead of 4.0 (simulated).

## A false alarm for a demotion before a ban

Seed 9302 failed `durable-changes` once, although the log had the demotion's release. The next event banned that student, so the rule took the release for the ban's own.
Now such a release can match a demotion if its final stamp is earlier than the ban's. An independent, model-run review showed that comparing the first observed stamps could hide a loss. The same recording then passes. `TestReleaseBeforeABanIsADemotionsOnlyWithAnEarlierStamp` covers it.

Seed 64302 failed the same rule, because a demotion and a ban had waited through an outage and got one stamp. Its history was not kept, but the same two requests in virtual time give one stamp, and the demotion's answer names the release.
The log is then the same as for the ban alone. Such a release now matches a demotion only if the demotion overlaps in time with a ban that can have caused the next event, so one that was answered before the ban or sent after it still fails.
A review found that an unanswered ban overlaps every later request. So more bans must also have been sent before the demotion's answer than the log has before the release (`TestUnansweredBanExcusesNoDemotionAfterItsOwnEvent`).
A lost demotion that truly overlaps a ban still passes.
A release with the reason `left` is never a ban's, and now always needs its request. `TestReleaseWithTheStampOfABanIsADemotionsOnlyIfTheRequestsOverlap` covers both.
