# K236: Writing from an outage was refused after a reload

An independent, model-run test of [K114](k114-unshown-pages.md)'s fix started a class and wrote without a quorum, reloaded, and entered without resuming the start. All strokes were refused and dropped. In 4a4d6b9f they were stored.

Since that fix, floor control refuses a draw before the start, and the page held draws only for a resumed start. It now holds them until the next start, also after a canceled one.

Holding them whatever follows was rejected: a later page turn would wait behind them, and reveal its page after the start. So a new operation before the start still ends the wait, and the writing is then refused with a notice.

"keeps its writing for the next start if the teacher only enters" in `start-resumption.test.ts` shows it.
