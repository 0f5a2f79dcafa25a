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
- After an outage, the round trip of the batch that had waited delayed the next one by half as long again. Rereading the code found it, and a test now covers it.
- The first version divided by zero if a batch arrived in a process's first 200 ms. Every simulated clock starts at one hour, so only a system test found it.
- It also slowed the probes of a small class's worker during an outage, and the promise checker saw hands wait for up to 0.9 s after a partition had healed. The slowdown now follows the credit.
- Ticks overtake a storm too, so an overload revealed a quiz with 6,440 of 18,000 timely answers (simulated). A tick now names the classes with a backlog, and their reveals wait.
- The join storm delayed strokes most, even at a low rate. All workers sent their first report of visits one second into the wave. A jitter lowered the strokes' growth from 151 and 181 ms
  to 79 and 86 ms (measured with 40,000 students on five shared CPUs).

## Results

Measured with `classroom-bench floor` on a virtual machine with 32 AMD EPYC CPUs and nothing else, on new seeds: 250,000 students, 50,000 requests a second, regions 70 ms apart,
and two CPUs for each floor node. *Before* is `14e2fbae`, which has this benchmark and the new quiz rules, but still sends and repeats requests as `35f0f1e9` does. Its runs alternated with those of the first version, `9b73eead`. The final
version, `2a4db09c`, ran later. Each cell has the worst of the four storms, in ms. *Taken* is the CPU time that the host withheld during that turn of the benchmark, which for the final version also covers its other runs.

| Version | Taken, s | p99 | Growth for other classes | Growth for strokes | Elections | T22 |
|---|---|---|---|---|---|---|
| Before | 63 | 18,649 | 16,479 | 18,978 | 19 | Fails |
| Before | 91 | 471 | 173 | 396 | 0 | Fails |
| Before, with `--cpu-share 0.5` | 5 | 24,502 of 250,000 joins in a minute | | | | Fails |
| First version | 0 | 299 | below 0 | 81 | 0 | Passes |
| First version | 1 | 387 | below 0 | **107** | 0 | Fails |
| First version | 2 | 298 | below 0 | 54 | 0 | Passes |
| Final | 106 | **740** | **94** | **217** | 0 | Fails |
| Final | 2 | 314 | 31 | 62 | 0 | Passes |
| Final | 9 | 335 | 34 | 72 | 0 | Passes |

The first six rows have the baseline that was too kind. The old version was never run at full size on a quiet host with whole CPUs, so this table shows how it fails under stolen
CPU time, and not that it always fails. With about as much taken, the final version missed its limits but did not collapse. On five shared CPUs, the old version did not finish
the joins of even 20,000 students through 900 workers within a minute, and the first version answered all storms of 250,000, at a p99 of 0.9 to 4.1 s.

| With the leader killed in a storm | Writes resume, ms | Slowest request, ms | p99 from then on, ms |
|---|---|---|---|
| Three runs of the final version | 576, 625, 679 | 748, 768, 894 | 407, 387, **502** |

![Throughput and p99 against the offered load, with one CPU for each floor node](../measurements/floor-load.svg)

The plot is `--runs overload --floor-cpus 1`, with steps of 3 s, or 4 s for the first version. The old version had only 40,000 students, so that its join storm could finish. It sustained 17,000 hands
a second, and had three elections. The final version passed both of its runs, but it counts as sustaining only 47,000, because the step at 70,000 had a p99 of 532 and 573 ms, probably from a
snapshot on the same CPU. Three times that rate did not saturate it. The first version's run shows a real overload: it sustained 119,000, and at 356,000 it answered 220,000 a second, which was its peak, without an election.

Four CPUs give a floor node 3.9 times the rate of one, and 392,000 hands a second in nine shards (one run). `hand-raise-storm.yaml` passed on one new seed on real processes, with a p99 of 120, 350, 380
and 425 ms on clean, fair, poor and bad links. The last is 524 ms without the checker's excuses.

**The Goal is missed.** With 1,000,000 answers in 2 s and four CPUs for each node, the first version had a p99 of 1.5 s, without an election (one run). That is about 290,000 a second.
The state machine alone takes 1.9 µs for a hand in a class of a million (`BenchmarkStormBatch` with batches of 60, on a Xeon), a third of it for the lookup of the member. The Goal needs under 2 µs for everything on that
goroutine, so the next step is to decode entries and find members on other goroutines.

## Cost

| For each answer, with the other classes' and the strokes' share | Before | Now | Limit (estimated) |
|---|---|---|---|
| Leader's CPU time, µs | 37 and 57 | 20 to 25 | 6 |
| Follower's CPU time, µs | 17 and 33 | 11 to 13 | 1 |
| Bytes that the leader writes to sockets and files | 734 and 1,558 | 493 | About 100 |

The leader's limit is a read and a write on a TLS connection for each batch of six, about 30 µs, plus 0.4 µs for a request's four SHA-256 blocks and 0.5 µs for its cache misses.
The bytes' limit is 12 for each of four followers and the log, and the reply. **The aim of twice the limit is missed,** by a factor of two at the leader and of five at a follower. In a profile
at full size, the leader spent 22% on sockets and TLS, 18% on decoding and verifying, 18% on applying, 13% in Raft's loop, and most of the rest on snapshots, Pebble's compactions and the collector.

| What stands in the way | Why it was left |
|---|---|
| A packed request has about 60 bytes, of which 49 are the user ID, the name and the session | A short handle needs a numbering of members that all replicas share, which is a change of the snapshots, and relays must learn it |
| One signature check for each request, 1.9 µs with its decoding | One check for each batch would let a stolen relay invent its students' requests |
| Each batch is a log entry, with a CBOR header and `Conditions` | Joining a round's batches would save about a tenth (estimated) |
| A snapshot encodes every changed member as CBOR, about 0.7 s for 250,000 | A burst now defers it until the log is three times the threshold |
| The state machine's goroutine still encodes replies | A packed result takes 0.14 µs, so a handover would cost about as much as it saves |

## The teacher's side

The benchmark checks the live counts of the quiz, the ranking and the attendance report against every student's choice, and with `--list-hands` the whole queue.

**The audit of the hands got no sample in the large run, because the listing could not finish.** It reads 16 pages of about 27 hands in each round trip, which was
4,800 hands a second here (measured: 250,000 in 52 s, through a leader's death). So 100,000 hands need over 20 s at best. The class's core died 37 s after the audit began, and
floor control was collapsed for most of that time. This is inferred from those figures; the run's logs were not available. The teacher's page reads only the head of the queue.
A larger window would speed up the listing, but would send a teacher's phone 70 KB at once, and was not built.

**The 96 failures of `quiz_answer_errors` were not traced.** The receipts that decided those answers have since been deleted. The overload test above is the nearest
equivalent under the new rules.

## Not done

- **The four lost control connections** of [the run on many machines](../measurements/huge-class.md#run-2) are not traced.
- **T8 at full size on three seeds.** On `0e2cd9b3`, seed 62251 passed, with a p99 of 114, 298, 390 and 426 ms from clean to bad links. Seed 62257 met T8 but failed comparisons of light viewers. Seed 62688 missed, with over 1,100 ms, on a host that withheld CPU time.
- **Merging batches in relays or hubs.** No measurement called for it at T22. It is the only way to lower the cost of the sockets further.
- **A reader that is 16 times slower** delays strokes by over a second at the start of a storm (simulated), because even one batch of each worker takes 360 ms.
- **A slow majority or a narrow link between replicas** is bounded only by the 250 ms of uncommitted work, which a stroke can wait behind.
