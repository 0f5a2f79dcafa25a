# K381: After a restore, pending erasures were retried four times a second

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** A speaker of a recorded class was erased, and a backup that had the class in memory was restored. For the 15 minutes until its archival, each gateway logged a warning, searched the recorders and rewrote files every 250 ms instead of every 10 s.

**Cause.** Each attempt added the recording's entries to the ledger again, and any addition started the next attempt. The list of entries to copy grew each time. Real processes still retried once a second after that was fixed: a gateway probes the directory only during a call, and each time that its log epoch became current again counted as a change.

**Fix.** Only an addition that changes a file starts an attempt, and a group counts as unchecked only if the last attempt has skipped it. The entries to copy are kept by file name.

**Cost.** A repetition ends up to 10 s after the archival or a failed attempt, as intended.

**Tests.** `TestPendingRepetitionWaitsForItsRetryInterval`, which counted 246 attempts instead of 6, and `TestRepeaterReadsTheLedgerAgainOnlyForAGroupThatItHasSkipped`.
