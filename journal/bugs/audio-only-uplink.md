# A teacher who drew on a narrow uplink overloaded it

**Found by** an independent, model-run check of clients' records: at 120 kbit/s the client offered 500, and the class lost 2 to 6% of the speech.

**Cause.** Audio, strokes and acknowledgements to three cores left as 130 datagrams a second, which take 135 kbit/s. A client grouped them only behind a queue of 400 ms.
A shorter queue stayed full, and so counted as the path's delay. Its drops then counted as random loss, which asks for copies.

**Fix.** A publisher also groups its datagrams while its estimate is below 180 kbit/s, as [a core does](k55-full-links.md) in the other direction. Holding that state for seconds,
or sending fewer copies, gained nothing more. Simulated, 10 seeds, the audio on time in percent:

| Uplink | Before | After |
|---|---|---|
| Teacher, 120 kbit/s, queue of 200 ms | 91.7 | 100 |
| Teacher, 100 kbit/s, 100 ms | 77.2 | 99.98 |
| Teacher, 170 kbit/s, 30% loss | 92.7 | 99.86 |
| Teacher, 420 kbit/s, 34% loss | 99.54 | 99.42 |
| Speaker, 100 kbit/s, 200 ms | 89.8 | 100 |

Students on lossy links from 450 kbit/s on had the same results as before in 30 seeds.

**Remains.** An independent, model-run test lost 1.3% at 100 kbit/s, with late packets in its proxy. Three repeats without late packets lost nothing, and 20 simulated seeds 0.01%.
Behind a queue of 600 ms they lose 0.2%: video fills it within 40 ms of the fall, and the speech that it then drops cannot be repaired in time. `strokes-at-100-kbits.yaml` is that expected failure.

**Cost.** Speech and strokes leave such an uplink up to 80 ms later.

**Tests.** The regressions `strokes-on-audio-only-uplink.yaml` and `speaker-on-audio-only-uplink.yaml`.
