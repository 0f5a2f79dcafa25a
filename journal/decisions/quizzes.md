# Closing a quiz fairly, and keeping its answer secret

## The problem

Students are 120 to 960 ms behind the teacher, and an answer needs up to another second on a bad link. Floor control has no clock. The correct option must
not reach any client while any answer can still be accepted.

| Option | Why not |
|---|---|
| Refuse answers after the close's log entry | The student at 900 ms loses 900 ms plus the uplink, and sees an open quiz that refuses. A stage speaker loses a fifth of that |
| Accept for a fixed time after the close, by the relay's clock | Equal only if that time is each student's own delay, which the relay knows only from the student |
| Put the correct option in the close event | A near student has it while a far student may still answer, and can pass it on. So can a relay's buffer, which is ahead of playout |
| Send it encrypted with the opening, and the key later | The same later event is needed for the key, so it gains nothing |
| **The answer carries its playout position; a third event reveals** | Chosen |

The position is the client's word. That is acceptable because the log, not the position, keeps the secret: the reveal is an entry, and every later answer is
refused. Backdating buys at most the 3 s before the reveal. Bounding the position by the relay's clock was considered and dropped: an honest repetition
after a failover is as old as a dishonest answer, and the attempt counter is the client's too.

`TestEveryDelayGetsTheSameTimeToAnswer` has a speaker, a clean viewer and two at 40% loss, over 600 ms apart. Each has 5 s within 150 ms, taps 40 ms before the
close are accepted, and a tap just after it is refused.

## Who times the reveal

The leader already times deletions, and starts the period again after an election. For a quiz of a minute that would be a minute late. Cores have the class
clock and already expire invitations, so they ask for the close and the reveal. All three ask; the requests are idempotent by the quiz's phase. They read the quiz from
the state that they keep for snapshots, which is a second old. That needs no state of their own, survives their restart, and is why a duration is at least 5 s.

A fixed 3 s is wrong after a loss of quorum: the waiting reveal and the waiting answers race for the new leader. So a core also waits for 2 s of quorum
(`TestRevealWaitsForAnswersThatWaitedForFloorControl`). A relay that alone is cut off from floor control for longer still gets its answers refused.

One trap: the state machine's `head` has no stamps until a snapshot is restored, after which it has some. A decision from `head`'s close time would differ between
replicas. Only `final` is read for times. While the close has no final stamp, every position is accepted, which is right because the stamp will be later.

## First answer, not last

With the last answer counting, the histogram that a teacher reads is not what was acknowledged, and each student needs a session and a sequence, as a hand has. With
the first, the state is one byte per student and quiz, and the request needs no order or key: a copy of the recorded option is accepted for ever, so an acknowledgement that
died with a leader is repeated after the reveal too. The page asks for a second tap to send, since the first cannot be undone.

## Late joiners

A snapshot's header is one datagram, of which a full stage takes about 880 bytes. The quiz and the published question go in a second extra page, beside the exclusions.
The header's flag byte gained a bit, so a class without them is encoded as before and the state's version did not change.

## The histogram and the questions are polled

Pushing them would need a path to moderators, who are ordinary viewers of some relay. The heartbeat reaches them, but it reaches students too, and the histogram is half of
the secret. Polling is three log entries a second for each open page, and reads are linearizable, so the checker can bound each histogram by the answers that were acknowledged before the
read and those that were sent before its reply. Questions are listed by ID, not by offset, which avoids the false alarm in [the storm](hand-raise-storm.md#a-false-alarm-in-the-queue).

The rate of questions is limited in the state machine, because a relay's bucket is per worker and a student can reconnect. The receiving node writes its class time into the request.

## Load

Answers needed no change to the storm path other than being batched as hands are. The p99 on bad links is the link's own, as for hands: 460 ms at 30,700 simulated clients, and 464 to 479 ms in four
valid real runs of 16,000 to 19,000. With 50 samples in a link class the p99 is one sample and fails at times (506 ms at 300 clients), so `make test` runs the scenario on clean links.

The first plan was one quiz with the kill inside it, judged by T8. An election delays a tenth of a 5 s storm by up to 600 ms, so that p99 cannot be under 500 ms, as was already known for hands. The
scenario therefore has two quizzes: the first, and the second up to the kill, must meet T8; the rest must meet T11.

On one machine of 32 CPUs, 20,000 clients were void, and at 24,000 and 30,700 a generator process exited with an error near the end. Its message was not kept. Six runs at 30,700 were wasted because the
script printed only table rows.

On 25 VMs at 30,700 clients, one run passed, one failed (p99 of 520 and 544 ms on poor and bad links) and one was void. All three had their worst samples at 36.95 s. That is about when the log reaches
the 8 MiB at which every replica encodes and writes the class (2.3 MB), and the simulator, which charges no CPU time, shows no such stall. A storm fills the log fastest, so the threshold is most likely
to be reached in one. A due snapshot now waits for the storm's end, for at most 16 MiB more. Copying the members and encoding them off the loop was rejected, because it leaves the copy and the write in
the storm. The cause is inferred from the timing, and the runs have not been repeated.

## What random faults found

Two quizzes were added to three of the simulator's fault scenarios (`floor-random`, `random-node-faults`, `every-interruption`), for 100 seeds. Nothing was lost, doubled or leaked, but in three seeds an
honest student's answer was refused as `RateLimited`. On a link with a round trip of 800 ms, or during a slow commit, the stream delivers dozens of copies of an earlier request, and each copy took a token of
the student's 30. Hands had the same fault. Copies of a known request are now charged to the bucket of local replies, and the three seeds pass.

## A step of the class clock

In swarm seed 50002548 a core's clock jumped by 69 s. It closed the quiz, and revealed it at once, because the 3 s between the two were class time. An answer in transit was
then counted in the scores but not in the histogram. A core now also waits 3 s of its own time after any step, pause or start.
