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
The second shows it in one of eight seeds with 80 simulated viewers: 213 ms on clean links, after the core's death. That is `scaled-peak-evening.yaml`, whose safety rows `TestScaledEveningKeepsTheTeacherAudibleAndEverySafetyRow` checks.

## The drift, traced (open)

The core's death is incidental: the drift is in another class, 7 s later. A speaker's uplink of 434 kbit/s has a blackout of about 850 ms, with two openings of about 60 ms. The frame captured at 60.223 s
is due after 573 ms, in the second opening, but its copies are 60 ms apart and miss that. So its stall, from 646 to 935 ms, has no excuse. The next frame is due after 888 ms, so any sender would have had nearly the same stall, but an excused one.
The voice takes 1.5 s to catch up, which exceeds 1% of the samples of that window of 10 s. The checker follows T7 here, and was not changed.

Simulated, `experiments/playout/bursty-narrow-speakers.yaml`, 32 seeds:

| A narrow uplink with video repeats | Drift p99, ms | The speaker's picture frozen, % |
|---|---|---|
| As before (kept) | 105 | 16 |
| Its oldest 6 frames in every flush, from an age of about 280 ms | 104 | 28 |
| Its oldest 8, from about 340 ms | 112 | 24 |
| Every frame for a miss rate of 0.1% in place of 2%, at half a burst's distance | 97 | 32 |

No gain exceeds the noise, and each freezes the picture more.

**Test.** An unrelated change of timing removed the drift from all eight seeds of the scaled evening. `TestKnownMisses/K142` now runs `drift-after-a-broken-blackout.yaml`, which scripts such blackouts and fails about half of its seeds.
Over 32 of them, the four rows of the table give 345, 323, 297 and 159 ms. So the last helps in such blackouts, but still misses T7, and doubles the freezes.
