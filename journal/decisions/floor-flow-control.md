# Floor control: flow control

## Problem

On 254 machines, a class of 250,000 made floor control collapse at `35f0f1e9`. Quiz answers took 7 s at the median and 18 s at p99, strokes took up to 21 s,
and leaders changed 70 times without a fault. `make bench-floor` had reported 250 ms, because it had three replicas, 128 workers, no strokes and no overload.

Nothing limited the requests in flight. A late reply made each worker repeat its requests and probe every replica, Raft's messages waited behind those,
an election followed, and every worker then sent everything again.

## The benchmark

It now has five replicas in three regions, 900 workers on 4,500 real TLS connections, 20 strokes a second, the teacher's reads, an overload run, and `--cpu-share`,
which stops the floor nodes for a part of every 10 ms. The workers add the delay between regions themselves, because a proxy would triple their system calls.
`replica/flow_test.go` has the same fleet in virtual time, where a reader and a state machine take time.

**Its baseline was too kind at first.** The other classes' p99 *fell* by 50 ms in a storm, because 1% of the baseline's requests included a worker's first search
for the leader. The earlier benchmark had the same flaw. Workers now find the leader when they get a class, as relays do.

## Design

| Question | Options | Choice |
|---|---|---|
| What is a credit? | One unanswered batch for each worker; a window of bytes; an interval and a window | An interval and a window. With one batch in flight, every request of a busy worker waits for up to a second round trip, which T8 cannot spare on lossy links. A window without pacing has the same fault, because its batches leave together |
| When is a request repeated? | After a timeout, with the leader dropping copies; only when the leader says that it lacks the batch | The latter. A copy that is never sent costs no signature check, so verification could stay on the connections' goroutines, in parallel |
| How do strokes overtake? | By credits alone; by a queue at the leader | The queue. 900 senders react to a credit a round trip late, whereas the leader's own queue acts at once. It holds about one batch for each worker |
| How fast does the leader admit? | A window that follows the delay; a rate that follows the state machine's measured speed | The rate. A window commits and is applied as one lump, and the state machine then idles for a round trip (by reasoning; not built) |
| How does a worker find a new leader? | By probes and broadcasts; by the leader's announcement | The announcement. Every replica knows the senders from the log, so probes can slow down with the load |

## What each step gained

Simulated: 900 workers, 30,000 hands in 2 s, and the p99 of hands / strokes in ms. Each row includes those above it. The reader takes 25 µs for a message, and
the state machine 10 µs for an entry and 60 ns for a byte, times the slowdown.

| | 4 times slower | 5 times | 8 times | 16 times, with 60,000 hands in 1 s |
|---|---|---|---|---|
| Credits, admission, and probes that slow down | 728 / 809 | 1,271 / 1,358 | 1,984 / 2,043 | 8,665 / 8,179 |
| The leader spaces the rounds of a storm, and batches are not broadcast | 171 / 86 | 298 / 321 | 836 / 896 | 6,110 / 5,919 |
| At most 250 ms of uncommitted work; the test's workers also had current credits | 173 / 71 | 186 / 111 | 471 / 504 | 4,203 / 2,520 |
| The interval can grow to 1.5 round trips instead of one | 173 / 71 | 186 / 111 | 535 / 319 | 3,844 / 1,730 |

The work of the last column takes 3.5 s. Without flow control, and with a cruder model of the reader, that case was not answered within 10 s. A leader's death in the storm then caused 1.7
transmissions for each hand, and strokes of 2.6 s; the test now requires under 1.25, and strokes take 0.6 s.

**Wrong guesses and failures.**

- Credits alone were not enough. With probes every 100 ms, the fleet's probes by themselves kept a reader that was 16 times slower busy for good.
- Each worker sees 55 requests a second, and takes the first three for lone hands. So the first 2,700 requests of a storm each had a Raft round, whose responses cost the
  leader more than the batches did. That was the largest single gain.
- The leader cannot see a backlog in its sockets, so its own measurement is not enough. The workers' round trips cover that case.
- A fixed prior for the state machine's speed made a slow machine look twice as fast as it was. It now fades as the machine gets busy.
- After an outage, the round trip of the batch that had waited delayed the next one by half as long again. A review found it, and a test now covers it.
- Ticks overtake a storm too, so an overload revealed a quiz with 6,440 of 18,000 timely answers (simulated). A tick now names the classes with a backlog, and their reveals wait.
- The join storm delayed strokes most, even at a low rate. All workers sent their first report of visits one second into the wave. A jitter lowered the strokes' growth from 151 and 181 ms
  to 79 and 86 ms (measured with 40,000 students on five shared CPUs).

## The teacher's side

The benchmark checks the live counts of the quiz, the ranking and the attendance report against every student's choice, and with `--list-hands` the whole queue.

**The audit of the hands got no sample in the large run, because the listing could not finish.** It reads 16 pages of about 27 hands in each round trip, which was
4,800 hands a second here (measured: 250,000 in 52 s, through a leader's death). So 100,000 hands need over 20 s at best. The class's core died 37 s after the audit began, and
floor control was collapsed for most of that time. This is inferred from those figures; the run's logs were not available. The teacher's page reads only the head of the queue.
A larger window would speed up the listing, but would send a teacher's phone 70 KB at once, and was not built.

**The 96 failures of `quiz_answer_errors` were not traced.** The receipts that decided those answers have since been deleted. The overload test above is the nearest
equivalent under the new rules.

## Not done

- **The run on many machines.** The question for it is whether T22 holds with real relays and with hosts that take CPUs away.
- **Merging batches in relays or hubs.** No measurement called for it at T22. It is the only way to lower the cost of the sockets further.
- **A reader that is 16 times slower** delays strokes by over a second at the start of a storm (simulated), because even one batch of each worker takes 360 ms.
- **A slow majority or a narrow link between replicas** is bounded only by the 250 ms of uncommitted work, which a stroke can wait behind.
