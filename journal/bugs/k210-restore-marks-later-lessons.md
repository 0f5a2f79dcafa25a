# K210: a restore marked every later lesson as unverified, and misdated its files

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A lesson that took place 30 days after a restore had a gap of 30 days in its attendance, and the date of its creation in its files' names.

**Cause.** A rollback can drop a placement, so a class without cores kept the origin of its creation after any rollback, however long before its start.

**Fix.** The class's generation dates the rollback, also in stores of earlier releases. A class that was not due then gets the time of its placement, unless it is joined
early within an hour of the rollback, which can continue an interrupted lesson. One that was due gets the time at which it became so, and keeps its gap.

**Limit.** A lesson that was held over an hour early and wholly lost is not marked if its class is used again later. That report is complete for the later use.
No fix is possible: the restored log is the same whether or not that lesson was held, and marking both cases is this bug. `TestRollbackMarksALostLessonThatWasHeldEarly` is expected to fail.

**Cost.** A rule of disk format 9.

**Test.** `TestRollbackMarksOnlyTheLessonsThatItCanHaveInterrupted`.
