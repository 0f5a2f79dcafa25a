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

At `f200dc27`, `overload.yaml` fails on seed 37111. On clean links, admitted viewers get 68% of the audio, and another class 83%. At `c00c6100`, another seed had missed only one row narrowly,
so this is probably a regression. [The changes to full relays](full-relays.md#idle-time-that-was-not-there) helped the slowed relays, but not this run. The cause is not traced.
