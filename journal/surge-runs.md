# Full-size runs of the surge scenarios

Every run is measured with `classroom-bench run` on 32 AMD EPYC CPUs. An inconclusive run missed a limit while the load generator was late. No run failed `lost_events`.

## With the experimental handshake

These builds had [the handshake's state machine](handshake-cost.md), which is not in the product. The second also computed in the event loop, and served newcomers last.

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
| `f200dc27` without [the changes to full relays](full-relays.md#idle-time-that-was-not-there) and to standbys | Fails two rows, with 99.855% |
| `f200dc27` | Passes |

The first machine's collapse is not traced, and the older versions did not run there.
