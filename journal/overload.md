# Overload control

## Problem

A relay that takes over a sibling's viewers gets thousands of subscriptions in 200 ms, each with up to 2 s of cached video. Its
state machine cannot read CPU time.

## Signal

The timer wheel knows how late each viewer's tick is served. The minimum over 100 ms ignores one stall and a keyframe's burst.
Lag also lengthens the tick, which makes sends cheaper, so a worker degrades gently up to tens of milliseconds.

## Options

Simulated: `TestOverloadedWorkerShedsTheVideoOfTheLargeClassAndKeepsAudioOnTime`. A send takes 60 µs plus 20 µs a datagram. 500 viewers of
one class arrive at once, twice what the worker carries at the top layer, beside 3 of another class.

| Control | Oldest audio of the small class | Its video frames, of 125 |
|---|---|---|
| None | 681 ms | 68 |
| Shedding alone | 681 ms | at least 120 |
| Admission of video starts alone | 217 ms | at least 120 |
| Both (chosen) | 217 ms | at least 120 |

A clean viewer plays at 460 ms. The guess was that shedding would protect audio. It reacts too late for a wave; admission does that.
Shedding stays, because admission cannot take video back when the load of admitted viewers grows, and leaves late arrivals without any.
It also enforces the bandwidth limit.

A send costs about the same whatever its size, so an audio-only viewer still costs over half of one with video. Overload control
cannot double a relay's audience, and placement reserves half a viewer for each standby.

The thresholds (10, 20 and 40 ms; 2,000 starts a second; 85%) are guesses that no real load has tuned.

## Effect on benchmarks

Shedding lets a saturated relay keep audio and a low layer on time. A capacity search must therefore enforce T3, as `bench.yaml`
does. `bench-clean.yaml` does not, but students' video is shed first, which fails its T2.
