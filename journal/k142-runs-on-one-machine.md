# K142: the large scenarios on one machine

No run at the brief's size has passed. These two scaled runs used real processes on six CPUs of a busy machine, once each, with seed 1. The generator was on time. **Neither passed, and nothing was fixed.**
Both kept T1 and every safety row. Over 100 rows of each had too few samples.

| File in `experiments/` | Viewers | Failed rows |
|---|---|---|
| `placement-on-one-machine.yaml` | 1,300 | Stage audio after a relay's death: 99.4%, against 99.7%. Voice drift after a region's loss: 236 ms, against 125. Speakers heard again: 1,012 to 1,083 ms, against 1,000 |
| `peak-evening-on-one-machine.yaml` | 800 | Video after the core's death, on a bad link: 4.1 s, against 3. Acknowledgements in the partition: 6.9 s, against 3. T23's balance never occurred |

In the first, a doubling of the relays served after 3 s and was balanced after 16.5 s. Removing half of the added ones took 4.5 s.

Two misses of the second may come from the scaling. Neither explanation was confirmed.

- One of its four floor nodes is dead when the partition separates two others, which can take a shard's quorum. The checker assumes a quorum in a partial partition. The simulator shows the same 6.8 s.
- Its relays have under 100 viewers each, below which the gateways move nobody. The measurement also ends at the first relay's death.

Four simulated seeds of the first, with 100 viewers and only the region's loss, did not show the drift.
The second shows it in one of eight seeds with 80 simulated viewers: 213 ms on clean links, after the core's death. It is untraced. `TestKnownMisses/K142` runs that, and is expected to fail.
