# K285: Slow clocks on the directory's replicas deleted a class within a minute of its end

**Found by** an independent, model-run test of [K270's first fix](k270-wrong-majority-of-clocks.md) on real processes. Two of six floor nodes, both replicas of the directory, were 31 days behind, with `retention_days: 30`.

**Cause.** The directory's replicas date the end of a class, but the expiry came from a majority of all floor nodes.

**Fix.** The gateway's query has the retention, and the directory also checks the class's age by the time of its own entry.

**Test.** `TestExpiryOfClocksThatHaveJustBeenCorrectedSelectsNoClass` has an expiry that is ahead of the directory's time.
