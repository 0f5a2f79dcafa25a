# A repeatable headline search

**Problem.** Two searches on 0daae61 gave 750 and 1,095 viewers per core. One lossy speaker's row ended the first.

**Evidence.** `classroom-bench sim scenarios/bench.yaml --viewers 900 --seeds 18` has servers without any CPU limit. Ten of its 18 seeds failed a row (simulated).
Every such row was one of speakers' frames over a lossy link, and in four seeds it was in the window of the kill, which decides in each run.
Many misses were below 0.1 percentage points. The pool of all 18 still failed one row: stage audio between bad links, at 99.488% against 99.5%.

| Option | Result |
|---|---|
| One seed for all trials, as before | Each audience draws other speakers, so each trial fails by chance about half of the time |
| Search on the other rows, and print the speakers' rows of the passed trials' pool beside the result | Built first, and judged weaker than before: a failure in the pool did not lower the number, and failed trials never entered it |
| Run every audience on the same three seeds, and let their pool decide | **Chosen** |

**The rule.** A run fails its audience at once unless only speakers' rows fail. Rows between a clean speaker and a clean listener are not speakers' rows, and neither are
limits without a share or the rows of a fault's cohort. After the third run, every row must also pass on the pool, exactly as in `run --seeds 3`.

**The cost.** An audience that passes takes three runs. Chance also steers the search again, because the product has no margin in a few rows: on idle servers, 2 of 21 seeds failed a row
that decides by itself, and 7 of 18 a speakers' row (simulated, 700 and 900 viewers). That is a true miss of a Must, so the search no longer hides it.

**An older commit.** The generator speaks only its own version's protocol, so 0daae61 needs its own `classroom-bench`.
`experiments/headline-search-0daae61.patch` gives that the same search, and changes no server, client, workload or limit:

```sh
git worktree add ../base 0daae61
patch -p1 -d ../base < journal/experiments/headline-search-0daae61.patch
make -C ../base bench
```

## A fit replaces the search

The search above usually gave no number: of twelve runs below 95% utilization, eleven failed, and all but one of their failed rows depended on the few speakers.
`make bench` now takes the capacity from the servers' CPU time and confirms it ([the procedure](../../docs/testing.md#the-headline-number)). The comparison with other servers keeps
a search on one seed, because T17 demands the same one for every server.

A fixed starting point would extrapolate far on a slower or faster machine, or fit saturated runs, so the first two runs check it. The simulated rows come from 24 seeds, because the
suite's 2,400 take hours. Rows of T5, T6 and T7 and those grouped by a speaker's link count as the speakers' rows, unless they are safety rows.

**That three results agree within 5% is not shown.** The only full-size attempt ran on four CPUs of a machine whose other CPUs were saturated (measured). Five runs with 909 viewers
took 1.32 to 1.79 cores without any stolen time, probably because other guests' threads shared the physical cores. The fit was 1,049 ± 80 viewers after two restarts, and I stopped
the confirmation, whose runs were void or overloaded. The stolen time does not reveal such a machine, but the printed standard error does: it should be below 2.5%.
A scenario of 9 s ran through the whole procedure. `make bench-dense` now has ten relays, because six single workers cannot take 82% of eight CPUs. It was not run.

`experiments/headline-fit-35f0f1e9.patch` gives that commit the same procedure, and changes no server, client, workload or limit. It was built and unit-tested only.

```sh
git worktree add ../base 35f0f1e9
git -C ../base apply "$PWD/journal/experiments/headline-fit-35f0f1e9.patch"
make -C ../base bench
```
