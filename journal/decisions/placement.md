# Placement

## Problem

Every relay must find its parents for a class with the control plane down, and a gateway must pack a class onto
few relays (each relay that carries a class receives all of it) without overloading one during a join wave.

## Options

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Tree | Rendezvous hashing of (class, relay) over the cluster file. No messages; fallbacks only point toward the cores, so no loop | A tree assigned by the directory: it adapts to dead hubs, but makes media depend on floor control |
| Active relay | First in the class's ranking under a load bound: 100 viewers per worker or 1.05 × the region's mean | Least loaded: puts every class on every relay. A bound of 1.25 ×: the fullest relay then caps capacity 20% early |
| Load | Reported count plus this gateway's assignments of the last two reports | Reports alone: a wave between two reports lands on one relay |
| Hubs | Filled last | Filled first: one hop fewer for small classes, but a busy hub delays its region |
| Standby | One of the 16 best-ranked relays of other regions | Any relay: all 300 would carry the audio of all classes |

The constants (100, 1.05, 16) are guesses that no real load has tuned. Simulated, in `placement_test.go`: 24,000
joins at 4,000 a second, with reports one interval stale, leave every relay within 10% of the mean per worker.

## What failed

- Cores were first chosen by one weighted load (2 per primary role, 1 per second). The totals were even, but over
  36 classes on 6 cores the primaries came out as 1, 9, 9, 0, 9, 8. Each role is now balanced separately.
- Ranking 300 relays on every join cost 164 µs and 182 KB, under the gateway's lock. Caching the ranking per class and
  filtering pointers, changed together, gave 22 µs and 13 KB (measured, `BenchmarkAssignRelays`, one run each on a
  shared machine). A whole join in a two-relay cluster is 96 µs (measured, `BenchmarkJoin`, without sockets).

## A shard near the teacher

A class got the emptiest shard, wherever its leader was, and an event crosses between core and leader four times. Preferring a shard that is led from the primary
core's region, with three regions, five shards, three classes and clean links (simulated, median of 16 seeds): the answer's p99 fell from 290 to 193 ms, and
the longest time from a grant until the teacher hears the speaker from 298 to 270 ms (worst seed 354 to 298 ms).
