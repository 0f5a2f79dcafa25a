# K323: A canceled upload deleted written pages, and Redo lost the tablet's stroke

**Found by** an independent, model-run reading of the page, and then shown on its controls with a mock of the DOM.

**Cause.** The laptop assumed that it had seen every change by the tablet, but a snapshot skips events.

- Stop adding slides deleted each reserved page that was not in the list of shown pages. That list lacks the turns that a snapshot skips, and all before the class's start.
- The undo history kept the laptop's last stroke on top of the tablet's. Undo removed the tablet's, and Redo drew a copy of the laptop's.

**Fix.** An upload notes each page that becomes current after its reservation, and deletes none after a snapshot. Each snapshot but the first discards the history of gestures, so Undo reads the board's own.

**Cost.** Such an upload leaves blank pages. Redo is unavailable for an undo from before a snapshot.

**Test.** `web/test/missed-events.test.ts`. Its case of an undo after a snapshot fails if the snapshot discards no gestures.
