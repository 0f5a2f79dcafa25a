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
