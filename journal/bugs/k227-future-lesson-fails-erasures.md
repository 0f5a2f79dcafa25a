# K227: One early join to a future lesson made every erasure fail

An independent, model-run test of [K112](k112-erasure-misses-stores.md)'s fix opened a lesson 30 days ahead as one student, and erased another. The lesson stayed pending as "running".

The erasure took every class with cores for running. It now searches a lesson that has not started and is over an hour ahead, which is pending only if it has the student.

`TestErasureReachesEveryStoreOrNamesTheClassAsPending` has the three cases.
