# Undo and the pen before floor control has answered

**Problem.** A model-run test of the pages pressed Undo during an outage, saw no change, and pressed again. Four strokes vanished at the recovery, and there was no Redo.

| Option | Result |
|---|---|
| Hide the strokes that queued operations remove | Built first. It cannot show a saved erasure's strokes again, or the undo of another browser's gesture |
| Disable Undo until the previous one is saved | Not built. An outage would allow one undo |
| Apply the queue to a copy of the board in the worker | Not built. An event can arrive before its answer, so an undo would be applied twice |
| Read the page's undo history from the worker, and predict by stroke ID | Chosen. A prediction by ID gives the same result whether or not the board already has the operation |

The history is read only if an undo's effect or strokes are unknown, so an ordinary undo of a stroke costs nothing more.

**Redo** draws a copy of the stroke, or erases again. An operation of its own would need a new rule in floor control and in every client. The cost is that a reload forgets it.

**The pen** waits while a cover hides an existing page. Showing that page would need its slide, whose key arrives only with the turn. The pen is also disabled before
Start class, because every student's client receives each stroke. Keeping handwriting in advance would need events that nodes filter, and so another protocol.
