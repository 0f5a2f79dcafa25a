# A floor node with I/O errors kept leading

**Found by** independent, model-run tests that injected EIO with strace. A leader that could not read a table answered 503 for as long as it
was watched, and a node that could not sync tables logged 600 errors in 20 s. Both were ready, and `status` succeeded.

**Cause.** A failed read was only logged. Pebble repeats a failed flush or compaction, and reports it only to `BackgroundError`.

**Fix.** Either error ends the process, unless it is a lack of space. It is not recorded as damage, because that would discard an intact
store, possibly on a majority. The error has a task of its own, since `Run` returns only after a running backup has ended.

A guess that Pebble's start reports some I/O errors as damage was wrong: `TestIOErrorAtTheStartIsNoDamage` fails each read in turn, and passed unchanged.

**Cost.** One transient error restarts the node.

**Test.** `TestIOErrorStopsTheServerAndKeepsItsStore`.
