# A repeatable headline search

**Problem.** Two searches on 0daae61 gave 750 and 1,095 viewers per core. One lossy speaker's row ended the first.

**Evidence.** `classroom-bench sim scenarios/bench.yaml --viewers 900 --seeds 18` has servers without any CPU limit. Ten of its 18 seeds failed a row (simulated).
Every such row was one of speakers' frames over a lossy link, and in four seeds it was in the window of the kill, which decides in each run.
Many misses were below 0.1 percentage points. The pool of all 18 still failed one row: stage audio between bad links, at 99.488% against 99.5%.

| Option | Result |
|---|---|
| One seed for all trials, as before | Each audience draws other speakers, so each trial fails by chance about half of the time |
| Pool three seeds in each trial, and search on the verdict | Not built. It takes three times as long, and a row that is at its limit on idle servers would still steer the search by chance |
| Search on the other rows, and judge the speakers' rows on the pool at the result | **Chosen** |

**The rule.** Each trial has the next seed. It passes unless it fails a row other than a speakers' row. Rows between a clean speaker and a clean listener
are not speakers' rows, so shed student video and a slow stage still end the search. Neither is any limit without a share.
An audience needs three passed seeds, of its own size or larger, and none of its own size that failed. Those runs are pooled.
A row that fails in the pool is printed beside the number and makes the command fail: the number is then the servers' limit, but a Must is missed.

This is stricter than before for every other row, which now has to pass three times. It is weaker in one respect: a speakers' row of a fault's window is judged on the pool only.

**An older commit.** The generator speaks only its own version's protocol, so 0daae61 needs its own `classroom-bench`.
`experiments/headline-search-0daae61.patch` gives that the same search, and changes no server, client, workload or limit:

```sh
git worktree add ../base 0daae61
patch -p1 -d ../base < journal/experiments/headline-search-0daae61.patch
make -C ../base bench
```
