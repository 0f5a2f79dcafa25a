# K53: the echo suppressor silenced a new speaker for half a minute

**Found by** an independent, model-run test of the pages in Chromium (W9).

**Symptom.** While the teacher's microphone carried a 10 ms tick every 400 ms, a new speaker was not heard for 34 s.

**Cause.** Each sound closed the microphone for 500 ms, and only its own 10 ms counted toward the 1.2 s after which the suppressor stops.

**Fix.** It also stops once it has silenced 1.5 s of input above -40 dBFS. Echo alone ends the suppression by the first rule. A limit on
elapsed time [had already failed](../decisions/browser-playout.md#echo): the canceller learns from sound.

**Cost.** If the second rule ends the suppression, the canceller may not have converged, and the next voice can echo for a second.

## The first words (J26)

A new speaker who talked over another voice lost up to those 1.5 s, even with headphones. A level detector cannot tell early echo from speech,
but the worklet has the loudspeaker's signal, so a correlation can. Input that begins during output is now held for 260 ms. If it does not
contain the output, it is sent late, and the following pauses are shortened until the delay is gone.

Both detectors were scored on 300 random pieces of read speech for each column (simulated). The rooms have 150 reflections, a high-pass filter
and a clipping loudspeaker. The dB are the direct sound's level above the reverberation.

| Detector | Other speech, 99th percentile | Pure echo, 1st | 10 dB, 1st | 0 dB, 1st | -6 dB, median |
|---|---|---|---|---|---|
| GCC-PHAT at 8 kHz | 0.120 | 0.091 | 0.069 | 0.052 | 0.099 |
| Signs of the prediction residual, 8 kHz, order 12 | 0.116 | 0.339 | 0.152 | 0.089 | 0.129 |
| **The same at 12 kHz, order 32** | 0.099 | 0.263 | 0.166 | 0.115 | 0.148 |

GCC-PHAT was the first guess. It probably fails because it whitens a whole second at once, in which speech has many spectra.
The threshold is 0.095. An examination takes 2.5 ms of the audio thread (measured on busy CPUs), usually once for each opening of the microphone.

**Cost.** At -6 dB over 5% of the echoes pass for speech, and are sent until the canceller has converged.

**Still open.** If the canceller leaks while the person speaks, each frame has both the words and the echo, and up to 1.5 s are silenced as before.
A device that underruns leaks echo. Both need a canceller of our own. The expected failure for the underrun feeds the suppressor a modelled leak,
because a real overload leaks only now and then. No real room was tried.

**Tests.** `web/test/voice.test.ts` and `web/test/echo.test.ts`.

## Firefox

The teacher's capture stalled in Firefox, so the rewind test failed. The page is not the cause. During that test, the audio clock of an idle page with one oscillator lost 215 ms, and the teacher's 192 ms:
the simulated sound device underruns on busy CPUs. Outside the test neither lost any.

| Firefox's device buffer | Audio clock's loss in 25 s | Runs that passed |
|---|---|---|
| Default | 89 to 370 ms | 2 of 4 |
| 2,048 samples, as in Chromium's echo test | 13 to 34 ms | 3 of 3 |

The tests now use the second. Their limits are unchanged. A real device that underruns skips speech in the same way, which remains a known issue.

## Echo after a stall of the device: an attempt

Stopping the sound server shows the leak with Chromium's real canceller. A stall of 60 ms caused none, and every one of 150 to 400 ms caused some.

| The suppressor starts over | Stalls with an audible echo | Echo |
|---|---|---|
| Never, as now | 8 of 8 | 1,680 ms, up to -1 dBFS |
| When the capture clock steps, up to 600 ms later | 3 of 4 | 510 ms, against 790 ms in the same four stalls without it |
| At once, if the output's callbacks pause for 100 ms | 4 of 8 | 530 ms, up to 0 dBFS |

The last was not kept. It leaves loud echo after half of the stalls. After each, it also delays a person who speaks over another by 260 ms, even with headphones, and can silence 1.5 s if it finds echo.
A device that stalls often would be in that state all the time.

## Reverberation and the first words: two attempts

Both were run outside the worklet, on four of flite's synthetic voices, in rooms like those above (simulated). Neither was kept.

A diffuse echo spreads its correlation over many delays, so the first attempt summed it over 200 ms of delays. Each threshold is the 98th percentile of other speech, from 200 pieces. The table has the share of 200 echoes that pass for speech.

| Statistic | 0 dB | -6 dB | -12 dB |
|---|---|---|---|
| **The maximum, as now** | 0% | 6% | 51% |
| The sum of squares | 91% | 92% | 95% |
| The sum of fourth powers | 28% | 80% | 95% |

The sum for two unrelated voices varies more than an echo adds to it, probably because their residuals keep some pitch.

The second subtracted the echo with an NLMS filter of 200 ms, which was given the true delay and 800 ms of signal. It removed 15 to 20 dB of echo alone (medians of 12 pieces).
While the person spoke, which is the case of the lost words, its output had 1 to 8 dB more echo than its input. The browser's canceller has the same problem, and is why the suppressor exists.
