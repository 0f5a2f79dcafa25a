# K287: After a restore, every later recording lacked its slides

**Found by** an independent, model-run test of the operator's tools. The table of mesh permissions, which came with the fix of K113, caused it; 4a4d6b9f is not affected.

**Symptom.** After any restore or forced recovery, recordings had no slides, yet were final and without gaps. A recorder that had missed over 1,000 events never caught up.

**Cause.** A floor node accepts a recorder's batch only if it holds nothing but a read. Each batch also has the log epoch, which the encoding omits while it is 0. So every read was dropped in a later epoch. The tests of restores had no slide in a recording, and the simulator has no mesh permissions.
The relays' filter already allowed that field. No other filter compares encodings.

**Fix.** The filter allows the log epoch. A final recording also has a gap on the track `slide` wherever a slide without an image is first shown, and is not final while a recorder can still get that image.

**Cost.** Indexing a segment decodes its checkpoints whole.

**Tests.** `TestRecordersReadFloorControlsFilesAfterARestore` and `TestEachMissingSlideIsAGapWhereItIsFirstShown`. Both failed before the change. The finder's script passes.
