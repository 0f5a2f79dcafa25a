# K56: a mass reconnect sustained its own overload

**Found by** independent, model-run runs of `cold-reconnect.yaml`, which failed `lost_events` and left viewers silent to the end. The generator was late in
all of them, and got the blame. `experiments/cold-reconnect-on-one-cpu.yaml` separates the two: all servers share one CPU, of which each surviving relay
gets about 0.14, and the generator uses half of four others. The collapse repeated there.

**Cause.** A relay gave every dial a session, and answered each of its repeated checks and flights. A viewer without audio dials several relays, so a waiting
viewer cost more than a served one. The socket's queue then grew to seconds, the handshakes timed out, the connected viewers lost their heartbeats, and
they dialed too. One relay ended with 1,600 pending sessions, 5,633 failed handshakes and 320 completed ones.

**No event was lost.** `lost_events` also counts what a viewer still lacks at the run's end. It failed only in runs that ended with viewers still
unconverged. Every run that recovered, one after 37 s of overload, delivered all events in order.

**Fix.** A worker answers no new student while 64 sessions wait for it: for a handshake's computation, or with a check in its socket. The others repeat
their checks, which cost no answer and no state. A session that waits for its peer does not count, so lossy or dead peers keep nobody out. Teachers and nodes are always admitted.

Measured, one run each. The generator's timers were 0.2 to 1.2% late where that was recorded, so the harness calls no run valid.

| Viewers | Teacher's audio on clean links | Before | After |
|---|---|---|---|
| 1,000 | Clean viewers without audio 10 s after the kill | 217 | 0 |
| | Bystanders' frames on time | 68% | 96% |
| | 99% on time again, after | 28 s | 19 s |
| 1,320, which that CPU cannot serve | On time in the run's last 10 s | 2% | 44 to 79% |

With 1,200 viewers and relays that already shed video, a pause of all relays and one of all cores were each over for clean viewers within 2 s.

**Failed attempts.**

- Counting only the handshakes that wait for computation gave 13 to 33% in the last row. The queue was in the socket, ahead of them.
- Viewers who start no search while an overloaded relay still answers: better at 1,320 viewers, and worse at 1,000 (bystanders 89%). Not kept.

**Remains.** A handshake takes about 2 ms of CPU time, and standbys take their share while others are still silent. A relay without spare CPU time loses audio, the more
because its viewers then try their standbys. The simulator does not model the refusal.

**A regression.** At first, sessions that awaited their ClientHello always counted. An independent, model-run test showed that 150 simultaneous joins at an idle worker
then missed T16. They now count only for 2 s after a refusal, and 256 are admitted otherwise. Measured three times at a round trip of 120 ms, the p99 was 0.63 s without any limit,
0.91 s with the first rule, and is 0.64 s now. Two runs with 1,000 viewers still recovered, with 90 and 99.6% for bystanders. Never counting them did not recover
within a run, on a busy host. The other figures here are those of the first rule.

**Cost.** After a refusal, a worker starts at most 64 students' handshakes in each round trip, or 320 a second if all are slow. A refused student takes the relay for dead, and dials the next too.
With spare CPU time (600 viewers, two relays on two CPUs, three seeds, alternately), clean viewers hear again after 1.5 to 1.6 s at p99, instead of 1.3 to 1.4. Bystanders lost nothing either way.

**Tests.** `transport/backlog_test.go`, on real sockets. Simulated, `regressions/mass-reconnect.yaml` guards the recovery and the events, and passed before too.
`mass-reconnect-beyond-handshake-rate.yaml` is the expected failure.

## A burst of joins at one worker (open)

An independent, model-run test joined 800 Go clients at once, and over 10% had no audio after 30 s. That time is the generator's: in repeats on five shared CPUs it took over three,
and the relay got 4 s of CPU time in 18 s of being busy. With `classroom-bench` on the same CPUs, all 800 heard the teacher within 2.5 s (measured once, at a round trip of 120 ms).
That still misses T16, because 800 handshakes take a worker about 2 s. No fix was tried. `join-burst-at-one-worker.yaml` is the expected failure.

## Hands at a relay's death (open)

A tap just before the death waits 200 to 250 ms until the relay counts as late, and then needs a whole exchange on the standby. Sending a lossy viewer's requests there after half of that
time changed the p99 from 610 / 685 / 739 ms to 490 / 657 / 497 ms on fair, poor and bad links (simulated, 16 seeds). That still misses 500 ms, and would repeat the
requests in most ordinary bursts, after which a node can no longer refuse them by itself. It was not kept. Using a standby that is silent too changed nothing.
