# Warm standby against cold reconnect

## Problem

When a relay dies, its viewers have one second from capture to playout, of which a lossy viewer's buffer leaves about 60 ms
spare and a clean viewer's 500. A new connection takes three round trips and about 1.5 ms of a relay's CPU.

## Options

Simulated: `experiments/standby.yaml`, 60 viewers, 8 seeds. The only relay of a region dies. The cold variant is
`experiments/no-standby.patch`, which dials as soon as the heartbeat is late.

| | Warm standby | Cold reconnect |
|---|---|---|
| Teacher audio lost in the 10 s after, clean | 0 | 0 |
| The same, fair / poor / bad | 0 / 0.022 / 0.030% | 0.128 / 0.160 / 0.155% |
| Video missing, p99, clean | 148 ms | 390 ms |
| IP bytes per media byte over the run, clean | 1.139 | 1.138 |
| The same, bad | 2.357 | 2.341 |
| Egress per viewer-hour, equal shares of the link classes | 325.6 MB | 321.8 MB |

Cold reconnects miss the 99.9% of T1 on every lossy class, and warm standbys meet it. The standby costs 1.2% of egress, nearly all of
it audio sent twice after mistaken failovers.

The simulator charges nothing for a handshake, which flatters the cold variant. Extrapolated: 8,000 handshakes take 12 s of CPU. Six
siblings with three handshake goroutines each need 0.7 s for them, which alone exceeds a clean viewer's spare time.

At rest a standby also costs a connection's memory, a second handshake at the join, one ping a second and one consent check every
2.5 s. Extrapolated from the transport's 2 µs to receive and 6.5 µs to send, that is 12 µs a second, against about 200 for an active clean viewer.

Chosen: warm standby, with the cold reconnect behind it.

## Wrong guesses

- That a cold reconnect would lose audio on clean links too. Playout stalls up to 960 ms, and the new relay backfills.
- That the standby could send only the teacher. Speakers' frames were then skipped while playout ran on, 1.5 to 3% of a 10 s window
  on clean links. It now sends them at once on a clean link, and after 350 ms on a lossy one.
- That an idle standby is enough on stage. At a delay of 120 ms there is no time to ask, so a clean link takes audio from two cores
  all the time.
- That a join reply should list only live relays. With two relays up at the join and both dead later, no viewer ever came back.
- That a displaced viewer's video resumes wherever it lands. A relay that pulled a layer only for that viewer got the cached keyframe,
  skipped it as already delivered, and so never started the track: a freeze of up to 2 s.

## Headline number

Measured on a working tree at `fc04519`, by single trials of `scenarios/bench.yaml` on a shared machine, not by the whole search. 500 viewers
passed on two server CPUs, of which 1.28 were busy: at least 250 viewers per server core, and 520 MB per viewer-hour. 600 viewers gave a void run
that also missed T3 on one lossy class, and 800 a void run that missed T2, T3, T5, T6 and T8.

Runs of `relay-loss.yaml` with 3,300 and 8,800 viewers were void, with generator stalls of 0.2 to 1.9 s while other work held the CPUs. In the worst,
under a third of the audio was on time. The relays' own lag stayed under 64 ms in the one that was inspected at 3,300; at 8,800 they were starved of
CPU too, and viewers activated their standbys on top. That feedback was real: see [overload.md](overload.md#viewers-that-made-an-overload-permanent).

## Suites, and runs with 8,800 viewers

At commit 3e2a08b. The suites are simulated, with `--suite --seed 8000`. The real runs are measured once on one machine of 32 CPUs, where 4% of the
generators' timers were late, so both are inconclusive.

| Scenario | Suite | Real processes |
|---|---|---|
| `relay-loss` | Passes, with no insufficient row | Seed 48100: displaced viewers got 99.999 / 99.987 / 99.961 / 99.917% of the teacher, but 99.18% of speech with a narrow link (99.5). Seed 1102 had passed at bc7ae4e |
| `cold-reconnect` | Every row of T14 passes. Two seeds had 9 promotions of the required 10, which fails the suite | Seed 48200: bystanders got 98.0 to 99.86% of the teacher. They share the generators' loops with the handshakes. Hearing again: 4.2 s clean and 6.2 s bad at p99 |
| `node-faults` | With 100 seeds of 27 viewers, 20 rows fail and 26 are insufficient: 91.7% of narrow, bad handoffs have no skip (95), and video takes up to 6.9 s. In seed 8049, a viewer who lost both relays counts as never hearing one speaker again | |

## A mass reconnect (K56)

Simulated with only bad links, `experiments/mass-reconnect.yaml` gives a p99 of 2.5 s until a viewer hears again, over 12 seeds. The goal, which is only reported, is 2 s.
The simulator charges no CPU time for handshakes, so it cannot show their cost to bystanders.

Measured once: `cold-reconnect.yaml` with 660 viewers on 4 shared CPUs, with 9% of the generator's timers late, by up to 1.8 s. Bystanders got 76 to 89% of the teacher,
and hearing again took 3.7 to 10.4 s (p99). Five lossy viewers still lacked events at the end, 12 s after the fault, which failed `lost_events`. That run cannot separate
the servers from the generator. No fix was tried.
