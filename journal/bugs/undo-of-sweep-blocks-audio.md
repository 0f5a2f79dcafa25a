# The undo of an eraser's sweep silenced the teacher

**Found by** an independent, model-run test of the pages: restoring 100 of 400 strokes lost 1.7 s of speech.

**Cause.** The worker that carries the audio encoded the whole page after each erase and undo.

**First fix.** The worker collected consecutive ones for 40 ms, and emitted the page once. Another such test then saw erasures arrive after later pictures.

**Fix.** The worker [emits only the change](whep-erasure-backlog.md), at once. That had been rejected for the sake of programs that draw from `board`
and `draw`, but the library can derive their events on the main thread.

**Cost.** None.

**Tests.** `TestChangesDoNotRepeatTheShownStrokes`, `web/test/board-tracker.test.ts`.
