# Parallel bans flooded the log

**Found by** an independent, model-run test of the fixes to requests and the class lifecycle.

**How it showed.** Once, on shared CPUs, 1,485 of 2,000 parallel bans failed, and another class waited 3.7 s.

**Cause.** Each ban polled for its stamp, and each poll is a log entry: 9,500 for 500 bans in the test below.

**Fix.** A gateway has one such read of a class in flight. A ban ignores a read that began before its commit.

**Test.** `TestParallelBansShareTheirReadsAndWaitForTheirOwnStamps`.
