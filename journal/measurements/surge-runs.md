# Full-size runs of the surge scenarios

Every run is measured with `classroom-bench run` on 32 AMD EPYC CPUs. An inconclusive run missed a limit while the load generator was late. No run failed `lost_events`.

## With the experimental handshake

These builds had [the handshake's state machine](../decisions/handshake-cost.md), which is not in the product. The second also computed in the event loop, and served newcomers last.

| Scenario | First build | Second build, seed 37101 |
|---|---|---|
| `relay-loss.yaml` | Seed 20912 passes | Inconclusive: the stage's audio |
| `cold-reconnect.yaml` | Seed 1 is inconclusive: bystanders get 69 to 88% of the audio | Inconclusive: 99.87% on bad links |
| `hand-raise-storm.yaml` | Not run | Passes |
| `carrier-outage.yaml` | Seed 1 fails: 99.856% on bad links | Fails with 99.854%. Seed 37102 passes |
| `absent-teacher.yaml` | Seed 1 passes | Not run |
| `overload.yaml` | Seed 1 passes | Fails: admitted viewers on clean links get 63% |

For three seconds of the second cold reconnect, the servers took 10 to 12 CPUs and the generators 18 to 19. So that scenario still fills the machine.

## With the product's handshake

Three seeds were named in advance, but only the first, 37111, was run, at `f200dc27`. Neither `absent-teacher.yaml` nor `0daae61` was run.

| Scenario | Result |
|---|---|
| `relay-loss.yaml`, `flash-crowd.yaml`, `carrier-outage.yaml` | Pass. Earlier builds missed the last narrowly in four of five runs, so one pass proves little |
| `cold-reconnect.yaml` | Inconclusive, with 11% late timers. Bystanders on bad links get 98.2% of the audio |
| `hand-raise-storm.yaml` | Inconclusive: T5 between two bad links |
| `overload.yaml` | Fails. On clean links, admitted viewers get 68% of the audio, and another class 83% |

That looked like a regression, so a second machine ran `overload.yaml` with the same seed, once for each version and without profile-guided optimization:

| Version | Result |
|---|---|
| `c00c6100` | Fails five rows. Admitted viewers on bad links get 99.79% |
| `f200dc27` without [the changes to full relays](../decisions/full-relays.md#idle-time-that-was-not-there) and to standbys | Fails two rows, with 99.855% |
| `f200dc27` | Passes |

The first machine's collapse was [reproduced later](../decisions/full-relays.md#a-collapse-that-fed-itself). The older versions did not run there.

## The release `0daae61`

Its servers ran with only their protocol number raised, and with the load generator of `a8e21d52`, which has the release's wire format and the checks of T20. One run each, with seed 37211.

| Scenario | Result |
|---|---|
| `flash-crowd.yaml` | Passes, with 2.1 handshakes per viewer |
| `carrier-outage.yaml` | Fails nine rows. In the short outage, other classes get 99.52% of the audio on bad links |
| `absent-teacher.yaml`, without its row of T16 | Inconclusive, with 4% late timers: 9.1 handshakes per viewer, and 99.8% for other classes on bad links |
| `overload.yaml`, with T1 in place of T21 | Fails. Viewers get 65% of the audio on clean links and 50% on bad ones, and events are missing at the end |

## Three seeds

The seeds were named in advance. The build is `f6831ed9` with the change of `20cbe19c`. It lacks two later changes: `50c6fbc3`, which restores the handshake rate of relays with one CPU,
and `907b68ee`, which suspends the largest classes first. Neither has run at full size.

| Scenario | 37301 | 37302 | 37303 |
|---|---|---|---|
| `cold-reconnect.yaml` | Passes | Passes | Passes |
| `flash-crowd.yaml` | Passes | Passes | Passes |
| `absent-teacher.yaml` | Passes | Passes | Passes |
| `relay-loss.yaml` | Passes | Inconclusive: displaced viewers get 99.44% of narrow speakers' audio, against 99.5% | Passes |
| `overload.yaml` | Passes | **Fails:** another class gets 95.8% on clean links | Passes |
| `carrier-outage.yaml` | **Fails** three rows: 99.855% for other classes on bad links | Passes | **Fails** the same, with 99.827% |
| `hand-raise-storm.yaml` | **Fails** two rows of T5 between bad links | Passes | Not run |

The cold reconnects pass although 7 to 9% of the generator's timers are late. On clean links, 99% hear again within 2.7, 2.5 and 2.6 s.
The failed overload had no trace, and only its first six failed rows were kept. In it, 39 of the other class's 267 clean viewers missed the limit, and one viewer lost 17 s.
That suggests that they were suspended.

`make bench-surges` did not run on the final code, so the manual keeps the earlier handshake rate, T14's time and resumed writes. One run of the last, on six CPUs of a busy machine,
took 8.0 s after the pause and 21 s after the restart.

Exploratory runs of `3e67f017`: `overload.yaml` passed seed 37111. `hand-raise-storm.yaml` failed three rows of T5 and one of T8 with seed 37201, with the generator on time.

## Why the hand-raise storm fails

Its failed rows have 2 to 8 independent samples, and one run's worst sample precedes the storm. Simulated with only 100 viewers in each class, it passes 5 of 18 seeds.
So the crowd is not the cause.

The scenario enforces each class and pair of links, which makes 50 to 80 rows too small to pass. Such a row still fails if more of its pairs miss the limit than chance explains.
That test assumes that a pair exceeds a loss of 0.5% with a probability of 0.5%, and independently. But one late frame in 150 exceeds it, and pairs share their speakers and listeners.
A corrected test would fail fewer runs, so it was left as it is. `hand-raise-storm-small.yaml` pools enough seeds for these rows.

## What remains of K56 and K23

- **Waiting at full relays.** No design serves more viewers than the CPUs allow, and T21 asks for this wait. But the reserve makes a relay full somewhat earlier than it must be, so the row stays.
- **A failover of three times the capacity.** The standbys activate before any of their cost shows. Suspending at the first lag [cut viewers off at each garbage collection](../decisions/full-relays.md#what-failed),
  and [serving newcomers last](../decisions/carrier-outage.md#two-attempts-that-were-not-kept) did not help. Not built: a viewer whose first visit is late waits instead. Any stall during an ordinary failover would then miss T13.
- **K23** has [a design that was not built](../decisions/teacher-search.md#the-last-cases-of-k23).
