# Playing and publishing real media in a browser

## Problem

The participant decides when each frame is due and at what rate. A browser has to turn that into sound and pictures
with timers that are several milliseconds late, an audio thread that takes samples in bursts, and a main thread that
can stall. All figures are **measured** in headless Chromium 156 on a shared AMD EPYC virtual machine with
`make bench-browser`, unless a line says otherwise. Most are single runs.

## Judging what the page plays

The tests replace the microphone by a generated voice whose syllables stress successive harmonics of a fixed pitch, and
tap the page's audio output with a worklet that reads the syllables back. A wrong pitch makes them unreadable, so the
same signal checks the time scaling. Camera frames carry the wall-clock time in 16 squares, read from the `<video>`
element. The limit: a syllable lasts 100 ms and concealment covers up to 50 ms, so a single lost frame is not seen. The
checker of the synthetic clients counts those.

## Time scaling

Each frame is spliced once, on arrival: one run of whole pitch periods, 5 to 14 ms long, is removed from it or repeated
from the history, with a 6 ms crossfade. That needs no lookahead, where overlap-add with a search window would hold back
about one more frame (not built). The shortest splice exceeds the 4.4 ms that rate 0.82 adds to a frame, so one splice
a frame keeps up.

Concealment repeats the last period in the worklet. Opus's own concealment was not used: it has to be requested in
the worker before the deadline, where a late timer cannot be told from a lost frame, and it does not end in the exact
silence that a muted speaker must leave.

## The queue in the worklet

The queue aims for 10 ms to be left when the latest frame of the last 3 to 6 s arrives. The first version had no upper
bound and shrank by 2%. On two busy cores one stall of the audio thread left a queue of about 270 ms, and the stage delay
stayed at 625 ms for the rest of the promotion. The mean is now capped at 50 ms plus half of the device's burst, and a
surplus drains in proportion to its size: a stall of 240 ms is gone within 2 s (`voice.test.ts`, virtual time).

That cap left 60 ms of recurring jitter uncovered, and the test was eased to 40 ms instead. The margin is now the second lowest of six one-second
windows, up to 100 ms: jitter that recurs is covered, and a single pause is gone within 1.5 s. Since playout waits for late frames, a stall would have looked
like jitter and been paid twice, so the worker reports each gap less its own timer's lateness.

## The browser's own delay counts against the limits

On a lossy link the participant uses all the time there is, 900 ms in the audience and 287 ms on stage. The codec and the
queue added about 50 ms to that. The participant now gets `OutputDelay` and lowers its limits by it. Two simultaneous runs at 40%
loss and a round trip of 80 ms, p50 / p99 in ms:

| `OutputDelay` | Audience sound | Audience picture | Teacher to student | Student to teacher | Syllables skipped |
|---|---|---|---|---|---|
| 0 | 955 / 995 | 967 / 1,010 | 343 / 363 | 366 / 386 | 0 |
| **50 ms** | 899 / 948 | 919 / 961 | 297 / 320 | 307 / 317 | 0 |

It is a constant, so that the queue's controller and the participant's do not chase each other. The stage still
misses 300 ms under loss. A larger value would close that at the cost of a repair round; it was not tried.

## Idle carriers

A connection's silent track ran an Opus encoder for every lane all the time, also on the standby. Each connection now has
its own track, whose source is disconnected while the bucket of spare frames is full and connected again at half. In
Chromium a track without a source yields no frames, and the sender stays active. Percent of one core, all of the browser's
processes, simultaneous runs:

| Page | Always encoding | Paused when full | Of which the audio encoders |
|---|---|---|---|
| Student, 320×180 | 36.5 | 30.5 | 3.7, then under 0.7 |
| Teacher, three layers, six lanes to each core | 169 | 150 | 14.8, then 2.7 |
| Native WebRTC playback of the same stream | 21.7 | | |

The price is that the main thread restarts the frames. A stall of it longer than half a bucket lasts, about 0.6 s for a
speaker, delays the upstream. The largest remaining costs of the student are the worker (6.8) and the worklet (3.9);
of the teacher, the software VP8 encoders (80). With six lanes the teacher's page dropped no datagram in any run.

## Echo

The test runs the student's browser on a PulseAudio sink whose monitor is the microphone, an echo with no attenuation.
With the tonal test voice the canceller failed completely: the teacher heard 37 of 48 own syllables, at the
original level even after 14 s. The first guess was that Chromium does not cancel worklet output. With spoken words it does:
peaks of -3 dBFS came back at -72 dBFS. The likely cause is that periodic tones defeat its delay estimate, so the test uses the demo's
speech. Two findings stand: echo of up to -13 dBFS passes in the first second while the canceller converges, and on
a starved machine (load average 286) a burst at -12 dBFS passed later too.

On two CPUs the test failed in 6 of 9 runs. The first guess was that the teacher's speech did not get through, because one failure said that the
loudspeaker had played under 1 s of it. Counting by the second showed two other causes:

| Cause | Evidence | Change | Alone |
|---|---|---|---|
| The recording ends in 2.5 s of silence, and the start-up time decides where the window falls | The teacher's own microphone had 2 s of speech or less in the window | The loop omits that silence | 3 of 3 runs pass, but with echo at -20 to -33 dBFS |
| Two browsers and the cluster use 175% of 200%, and the simulated loudspeaker drops 10 ms buffers. Each drop moves the echo's delay | The student's output rendered 77 to 99 blocks of 100 in many seconds | A device buffer of 2,048 samples | With both: no lost block, echo at -58 to -66 dBFS. With 1,024, -50 to -55 |

The limits and the timing are unchanged. The test then passed 9 of 9 runs on two CPUs, three of them beside a busy loop. A real device that underruns will leak echo in the same way.

**The first second.** Reopening the microphone while the teacher speaks returned peaks of -2 to -9 dBFS in 5 of 6 tries. Three suppressors were tried:

| Suppressor | Result |
|---|---|
| Attenuate input below half of the output's peak (Geigel) | -7 and -8 dBFS in 2 of 6. The early echo is as loud as its source |
| Silence the first 1.2 s after opening, while the output sounds | -20 dBFS in 1 of 10. If the teacher starts 2 s after the opening, above -31 dBFS in 9 of 10. The canceller needs sound, not time |
| **Half-duplex until 1.2 s of audible output; the side that began first wins** | At most -40 dBFS in 22 openings of both kinds |

The price: until the canceller has heard about two seconds of speech, a person who starts to talk over another, or within 0.5 s after, is not heard. A student's
microphone opens at the acceptance, so part of that passes before the grant. A teacher who is already talking is never silenced.

Playing through a loopback peer connection, which by Chromium's source Android needs without a platform canceller, was
not built. It cannot be tested here, and it would add a jitter buffer to the stage delay.

## What failed

- Firefox ESR 153 froze the tab within seconds of joining in five of five runs, its main thread waiting on a lock. With
  `AudioContext.outputLatency` replaced by a constant, five of five joins worked. The library no longer reads it there, and
  assumes 30 ms, so a Bluetooth headset in Firefox lags the picture.
- Firefox without an audio device leaves an `AudioContext` suspended and fires no event. The session now polls the state, and
  the tests give Firefox a sound server.
- The WHEP page sometimes stayed at "Connecting", because ICE had connected before `setRemoteDescription` resolved and
  the handler was set after it.
- Playwright keeps its pages visible. The hidden-tab test attaches with `noDefaults` to the browser's default profile.
- A screenshot showed that a stroke that began beside the board selected the whole page.
