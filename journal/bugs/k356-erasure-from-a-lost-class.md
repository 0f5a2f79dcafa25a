# K356: A voice that was erased from a `lost-ID` class returned after a later restore

**Found by** an independent, model-run test of the latest fixes, on real processes.

**How it showed.** A class was taught after a restore. A second restore, of an old directory, listed it as `lost-ID`, and a voice was erased while one recorder was down. After a third, of the right directory, the recording served that voice.

**Cause.** The ledger took the class's log epoch from its record, which has 0 if it is adopted. The restored record had a higher one, so the lesson counted as taught again, and the repeated erasure was limited to epoch 0.
A record that a rollback has reverted to an earlier epoch gave the same mistake.

**Fix.** The entry has the current log epoch of the class's shard, which covers all that was recorded before the erasure. A gateway that cannot confirm that epoch uses at least the directory's.

**Cost.** An erasure that is requested or repeated in a later epoch adds further files to the ledger.

**Test.** `TestErasureFromALostClassCoversTheEpochOfItsRestoredRecord`.
