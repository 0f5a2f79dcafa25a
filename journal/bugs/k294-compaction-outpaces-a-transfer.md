# K294: A follower did not catch up while deletions forced snapshots

**Found by** an independent, model-run review of floor control, and then shown by a test.

**How it showed.** With a snapshot each second, and a running class of 3.5 MB behind a link of 20 Mbit/s, a returned follower made one transfer after another for the test's whole minute. It counted for no quorum meanwhile.

**Cause.** The leader kept only the entries since its previous snapshot. Each deletion or erasure forces a snapshot, so the entries after the offered one were gone when its transfer ended.

**Fix.** The leader keeps the entries that follow an offered snapshot until the follower has acknowledged it, while that follower answers, and up to 32 MiB.

**Rejected.** Keeping the log for every follower that lags: one with a full disk needs a transfer, which brings the [deletions first](deletions-before-files.md).

**Cost.** Up to 32 MiB of a leader's memory for each group. Those entries can name an erased student, and the follower purges them when it applies the erasure.

**Test.** `TestFollowerCatchesUpAlthoughForcedSnapshotsOutpaceItsTransfer`.
