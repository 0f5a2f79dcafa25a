# K226: A floor node that was down during two erasures kept the names in its files

An independent, model-run test of [K112](k112-erasure-misses-stores.md)'s fix found both names in the store's files 45 s after the node had caught up.

A purge starts when a snapshot deletes the log up to the erasure's index. A received snapshot deleted only the entries that the replica had, which ended before that index.
It now deletes up to the snapshot's index. The directory has no audit records that would show an erasure, so each of its received snapshots starts a purge.

A crash between the transfer of the audit record and the end of that transfer can still lose the purge, which leaves the remnants until Pebble compacts them. That was only read.

`TestReceivedSnapshotStartsThePurgesThatItCovers` shows the fix.
