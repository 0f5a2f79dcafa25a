# K266: Empty directories counted as a copy of a recording

**Found by** an independent, model-run test of recent fixes to recordings, on real processes.

**How it showed.** After each file of a recording was moved to a bucket, every erasure in that class was pending, and `status` failed.

**Cause.** The check for a copy from before the bucket counted directories, which such a move leaves.

**Fix.** It counts files (`TestDirectoriesThatAMoveHasEmptiedAreNoCopy`).
