# K354: Restoring a backup of 4a4d6b9f lost the captions

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** 4a4d6b9f set captions, took a backup and replaced them. After the upgrade and the restore the recording had none, although the recorders had the second file.

**Cause.** [K265](k265-restored-record-names-removed-captions.md)'s fix searched only the numbers above that of the named captions, and 4a4d6b9f gave all captions the number 0.

**Fix.** For the number 0, the search includes that number. A recorder has removed every other file with it together with the named one, so the one that is left is the successor.

**Cost.** None.

**Test.** `TestRestoredRecordOfFormat1GetsTheSuccessorOfItsCaptions`.
