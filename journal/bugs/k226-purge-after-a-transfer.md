# K226: A floor node that was down during two erasures kept the names in its files

An independent, model-run test of [K112](k112-erasure-misses-stores.md)'s fix found both names in the store's files 45 s after the node had caught up.

A purge starts when a snapshot deletes the log up to the erasure's index. A received snapshot deleted only the entries that the replica had, which ended before that index.
It now deletes up to the snapshot's index. The directory has no audit records that would show an erasure, so each of its received snapshots starts a purge.

A crash between the transfer of the audit record and the end of that transfer also lost the purge, because only memory said that it awaited a snapshot. The purge's flag file now precedes the audit record,
and stays until a purge follows a snapshot. That costs one more sync for each erasure or deletion, and a second purge after a restart. `TestCrashBetweenAnAuditRecordAndItsSnapshotLosesNoPurge` reproduced it.

`TestReceivedSnapshotStartsThePurgesThatItCovers` shows the first fix.
