# The length of a viewer's tick

**Problem.** A send costs about 6 µs plus 0.6 µs per datagram, and a visit to a viewer finds its state outside the
caches. Each send to a lossy viewer also causes an acknowledgement. The first ticks, 50 ms for clean viewers and
20 ms for lossy ones, were guesses.

Simulated: 100 viewers for 30 s, a third of them clean, four seeds for each row.

| Ticks, clean / lossy | Teacher audio on time, poor / bad, % | Teacher video frozen, fair / poor / bad, % | Delay p99, clean | Bytes per media byte, clean / bad |
|---|---|---|---|---|
| 50 / 20 ms | 99.948 / 99.916 | 1.0 / 2.8 / 3.9 | 470 ms | 1.14 / 2.23 |
| 75 / 30 ms | 99.949 / 99.888 | 0.9 / 2.9 / 4.4 | 477 ms | 1.14 / 2.20 |
| 100 / 40 ms | 99.950 / 99.891 | 1.4 / 2.3 / 3.8 | 495 ms | 1.14 / 2.21 |

The guess that short ticks protect lossy viewers from bursts hardly shows: a burst lasts 80 ms on average, so it takes
a whole send at either length, and 900 ms leave time for repair. The 0.03 points of audio on bad links may be real;
four seeds cannot tell. Frozen video of speakers on bad links varied from 37% to 90% without an order, and is not judged here.

**Chosen: 80 / 40 ms.** At 100 ms the clean delay is at its goal of 500 ms, and one lost send would make a heartbeat
200 ms old, which starts the standby. A send is now 60% larger on clean links: 13 KB of the top layer, which is 52 ms of a
2 Mbit/s link.

Measured by itself, with 700 clean viewers on six relays for 16 s, the relays took 7.5, 7.7 and 8.6 CPU seconds instead
of 8.0, 8.3 and 9.3. About half of that time does not depend on the viewers. The lossy tick's gain was not measured by itself.

Viewers used to take the tick's milliseconds in turn, so a relay built up to 80 different blocks from the same frames. They
now take it in groups of 64. That was measured only together with the fix of the collapse in [wake-ups.md](wake-ups.md).
