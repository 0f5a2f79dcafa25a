# K236: Writing from an outage was refused after a reload

An independent, model-run test of [K114](k114-unshown-pages.md)'s fix started a class and wrote without a quorum, reloaded, and entered without resuming the start. All strokes were refused and dropped. In 4a4d6b9f they were stored.

Since that fix, floor control refuses a draw before the start, and the page held draws only for a resumed start. It now holds them until the next start, also after a canceled one.

Holding them whatever follows was rejected: a later page turn would wait behind them, and reveal its page after the start.

## Deferred writing

A new operation before the start therefore ended the wait, and the writing was refused and dropped. A review of the code found the same loss for a disconnected tablet, if the API replaced the slide
of the page that it still showed, after the laptop had turned away. A browser test reproduced that.

Both had one cause: the queue dropped an operation after `PageNotShown`, although that refusal lasts only until the page is shown. The queue now keeps such an operation, lets the others pass,
and sends it again when its page is current. A notice names the page, and End class warns of it. A later Clear page or Delete page discards it.
Floor control now also refuses an erase or an undo on such a page. An undo behind a refused draw would otherwise remove a saved stroke.

**Rejected.** Accepting draws on every page that was once shown would let a program's writing about a new, hidden slide reach students.

**Limits.** Only that browser has the writing until then. A reload after another device's change discards it with a notice, like all pending writing.

**Tests.** The two "keeps its writing" cases of `start-resumption.test.ts`, the last case of `two-devices.test.ts`, and `TestDrawIsRefusedUntilItsPageIsShown`.
