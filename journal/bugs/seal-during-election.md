# No seal during an election

Seed 41103 of `make check-promises` failed `events-before-frames` for one frame at four viewers. The product was changed, and the rule was not.
The trace is a model's reading of the history, the nodes' logs and the code.

| Time, s | Record of class `promises-41103-1` |
|---|---|
| 153.5 | `old-disks` kills two of five floor nodes, one of them the leader of group 0. The teacher's session 56 holds epoch 1463 |
| 153.86 | The teacher's session 67 joins. It reports no quorum from 154.27 to 155.49 |
| 155.36 | Group 0 has a leader again, three terms later |
| 155.79 | Session 67 captures the frame, at class time 165.666 s, with mark 1816 of epoch 1463 |
| 155.96 to 156.00 | Four viewers show it. Each has applied the events through 1816 |
| 156.01 | They apply events 1817 to 1826. Event 1826 opens an epoch for session 56, and stamps them all 165.294 s. No client saw another stamp for 1817 |
| 156.03 | Stroke 1817 is acknowledged |
| 156.68 | Session 67 gets epoch 1827 |

**Epoch 1463 was sealed.** The history records no seals, but `Stamper` leaves no other explanation. A session that has held no epoch marks frames only after it has merged sealed stamps.
Session 56 also claimed a new epoch, which a holder does only after its seal or a step back of the class clock.
It was still open, so it sealed for session 67's claim. A core passes that claim on after 1 s without a leader's report of a quorum (`hasLostQuorum`), and cannot tell a slow election from a lost majority.
That the class was in group 0 is inferred from the times. Why the election took three terms was not traced.

**The first reading was that T10 held.** By class time alone, the frame is 371 ms after the stamp of event 1817. But the [guarantee](../../docs/guarantees.md#always) orders by epoch first, and 1463 precedes 1826.

**Why the rule fails.** `isFromHolder` admits an open session's seal only around a fault with the impact `no-quorum`, and `old-disks` is `tolerated`. The frame meets the rule's other conditions.
Admitting a seal during every fault would also pass a second session that uses an epoch without one. An exact rule needs evidence of the seal or of the election in the history.

**A side effect.** The sealed session's claim won before its successor's. One viewer, the only one examined, therefore hid the next 14 frames, as stamping rule 5 requires, and had no new picture for 0.9 s.

## Decision

The brief says that viewers see an acknowledged event no later than the frame that it was stamped with, and T10 applies under any minority of failures. Neither mentions epochs.
Only a minority had failed, and the frame was shown before a stroke whose stamp was 371 ms earlier. So the product was wrong.

| Option | Result |
|---|---|
| Admit a seal during every fault in the rule | Rejected. It eases a safety check |
| Stamp the next epoch after all frames of the sealed one | Impossible. The second session may be behind a partition |
| **Pass a claim to the holder only after 3 s without a quorum** | Chosen. That is T11's limit for a leader's failover. A second device that joins in the first 3 s of a real outage waits up to 2 s longer for its video |

`TestSecondSessionGetsNoSealDuringAnElection` fails with the former 1 s. It shows the seal, and not the late stroke.
Ordering by epoch remains for a holder that is cut off and replaced, because its viewers cannot learn of the later events.

After the change, with 22 students on 3 shared CPUs where the check asks for 8, one run each:

| Seed | Result |
|---|---|
| 41102, 41103 | All promises with samples held |
| 41104, 41205 | Every safety promise held. `teacher-video`, `stage-delay` and `hand-latency` were inconclusive, with 0.35% of the delayed packets late |
