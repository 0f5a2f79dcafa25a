# K330: A repeated erasure took later data from a class with over 1,024 events

**Found by** an independent, model-run test of [K281's fix](k281-repetition-erases-later-data.md), on real processes.

**How it showed.** A student had opened a future lesson with 1,100 page turns. After the lesson, an erasure and a restore, the student attended it again, and lost the new attendance, question and voice.

**Cause.** The shard cannot search that many events, and refused to remove the early visit. The row then began before the erasure, so the gateway erased everything.

**Fix.** If the row ends after the erasure, the gateway waits for the archival and removes only the earlier questions, as for a future lesson.

**Cost.** An archived row cannot be split, so it keeps the earlier visits and answers, and the class's earlier events can keep the name. That is a rest of [K112](k112-erasure-misses-stores.md). Another erasure removes them, whereas the loss was final.

**Test.** `TestRepeatedErasureSeparatesTheVisitsOfAClassWithUnknownEvents`, whose second assertion is expected to fail.
