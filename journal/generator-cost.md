# The load generator's CPU time

**Problem.** A viewer-second cost 1,480 µs in `relay-loss.yaml`, and runs of 8,000 viewers filled 32 CPUs. The target is 650 µs.

Local figures are measured with 600 viewers of the reference mix in two generators, for 20 s with the joins, on four CPUs of a shared machine.
The servers' time in the same run corrects for the machine's speed.

| Change | Generators' time ÷ servers' time | Gain by itself |
|---|---|---|
| None | 1.80 | |
| [Coalesced frames, and no batch for timers that only play](client-schedule.md) | 1.57, 1.55 | 13%. Batches fall from 29 to 16 a viewer-second |
