# The undo of an eraser's sweep silenced the teacher

**Found by** an independent, model-run test of the pages: restoring 100 of 400 strokes lost 1.7 s of speech.

**Cause.** The worker that carries the audio encoded the whole page after each erase and undo.

**Fix.** `view.Batcher` collects consecutive ones for 40 ms, and emits the page once.

**Rejected.** An event for one stroke would break programs that draw from `board` and `draw`.

**Cost.** A browser shows an erasure or undo up to 40 ms later. A WHEP feed still sends the page for each.

**Test.** `TestSweepAndItsUndoEachEncodeThePageOnce`.
