# K122: an erased student's replay failed other students' reports

**Found by** an independent, model-run test of the recorders (V17).

**Symptom.** When an erased student replayed a class, every report of a view in the same 5 s got 503, although it was stored.

**Cause.** The recorder redacted the batch, which changes its path, and then looked for the original path to confirm the write.

**Fix.** It confirms the redacted object.

**Test.** `TestViewOfAnErasedStudentDoesNotFailItsBatch`.
