# K265: A restored record named captions that were gone

**Found by** an independent, model-run test of recent fixes to recordings, on real processes.

**How it showed.** Captions were corrected after a backup. After the restore the manifest had `has_captions`, the file got 404, and the export failed.

**Cause.** [K112](k112-erasure-misses-stores.md)'s fix removes replaced captions, which can have an erased student's words. Nothing handled a record that still names them.

**Fix.** If no recorder has the named captions, a gateway serves the newest that replaced them, and recorders keep those. If there are none, the manifest says so. Keeping old versions would undo a correction that was made for an erasure.

**Cost.** A manifest with captions reads their file, which is cached for a minute. Captions whose revision the restored record has not reached stay on disk until it does, or until the recording is deleted.

**Tests.** `TestManifestAndFileAgreeOnTheCaptionsOfARestoredRecord` and `TestReplacedCaptionsAreRemoved`.
