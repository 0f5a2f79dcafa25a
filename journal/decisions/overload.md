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

## Viewers that made an overload permanent

Real runs of `relay-loss.yaml` with 8,800 viewers had 15 to 24% of the audio on time, but were void. Most of that was the load generator. To see whether
the product adds to it, the simulator got a model of a worker's CPU (`cluster.relay_slowdown`). It does, in two ways.

**Pings and trials.** Under lag a tick exceeds 200 ms. Viewers took that for a failure: ten pings a second to each of two relays, and a second
subscription. A worker reads before it sends, so reading took its time, and the ticks grew further. With one relay left there is no standby,
and no collapse: 340 viewers on a worker for 100 had 99.5% or more. That misled at first.

Simulated: `experiments/overloaded-siblings.yaml`, one seed. Three relays get 3.5 times the viewers that they can serve with video.

| | Teacher audio on time, clean / fair / poor / bad | Sends and receives of a worker, per second, after 10 s |
|---|---|---|
| Before | 85.4 / 82.4 / 84.3 / 81.8%, and falling | 1,040 and 6,500 |
| No extra pings to an overloaded relay, trials only at 600 ms, and the dials below | 99.999 / 99.93 / 99.56 / 99.24% | 2,300 and 2,700 |

The longer timeout first applied to any overloaded relay. A relay that had been paused once reports an overload too, so a flapping one caused gaps.
It now applies only if the standby is overloaded as well. On a later commit that gave 99.93 / 99.1 / 98.0 / 96.9%, against 99.95 / 99.4 / 98.9 / 96.9%.

**Dials.** A cold viewer gave each candidate 2.5 s. That is too long for a dead relay and too short for one with a queue of handshakes.

| When the next candidate is dialed | Hearing again, clean, p99 (600 viewers, one candidate dead) | The overload above |
|---|---|---|
| After 2.5 s | 3.7 s | |
| After 0.5 s, then 1 s, then 2 s | 2.3 s | Collapse during the joins: each pending dial is 25 packets a second. 36 to 42% on time |
| After 200 to 350 ms without an answer to STUN, or 6 s with one (chosen) | 2.1 s, of which 1.2 s is the queue of handshakes | None |

The last needs `link.Network.IsAnswered` in the transport, the simulator and the browser.

A client that is itself starved sees old heartbeats too, and would start the same trials. It now adds its own stall to the timeout.

## Later changes

[relay-hot-path.md](relay-hot-path.md) has the runs on real processes. They lengthened the tick under lag, and made shedding wait 1 s unless the lag is 120 ms.

## What ended the peer benchmark

**Wrong guess: the steady CPU time.** A trace of each control period with 3,200 viewers of `peers.yaml` showed four faults of the controller.

| Fault | Change | Gain |
|---|---|---|
| A viewer without video needed 20 s to prove a clean link, and meanwhile got 11 visits a second, against 5 with video | A saturated worker accepts 24 packets without loss | With the next two rows, 74 to 96% of the video at 3,200 viewers (measured, one run each on a busy machine) |
| A class with one layer had 48 steps that shed nothing, and then lost all video | Such steps are skipped, and half of the frame rate goes before the rest | Modelled at 1.25 times the capacity: 53 to 69% of the frames |
| Video returned by one step in 100 ms | Below the lowest layer the steps grow | Modelled: all video is back 1 s after a wave of joins, not 2.5 |
| The limit on each send holds the lag near 55 ms until a keyframe has drained, which counted as overload after 1 s | It may take 2 s while the backlog shrinks | 7% of the capacity (computed) |

What failed:

- **No evidence at all for the long tick.** New viewers on bad links stayed at 180 ms for seconds. With 5,000 viewers of the mix, their audio was 99.61 and 99.84% on time, against 99.95% before.
- **Growing steps for the layers too.** A higher layer costs only from its next keyframe, so egress swung to 69% of its limit.
- **Slowing down every class.** A class of three viewers fell behind beside a large one. A class below a quarter of the mean cost is now exempt.
- `cluster.relay_slowdown: 16` with 300 viewers could not compare these options: all of them lost a tenth of the audio. Why was not found.

The cost, measured side by side on `relay-load.yaml`, as the teacher's audio on bad links:

| Viewers | 3,500 | 4,000 | 4,500 | 5,000, twice |
|---|---|---|---|---|
| Before, `7e003a8` | 99.982 | 99.969 | 99.970 | 99.923, 99.930 |
| After, `4ab881b` | 99.966 | 99.913 | 99.944 | 99.905, 99.940 |

On a contended host, where 2,000 viewers saturated the worker, both versions lost up to 6% of that audio with 5,000.
