# K273 and K276: Erasure from a future lesson after a restore, or without a recorder

**Found by** an independent, model-run test of [K112](k112-erasure-misses-stores.md)'s fix.

**K273.** A student has a future lesson open during a backup, leaves, and is erased. After the restore the visit stays open, so `eraseMember` refuses each repetition. Once the lesson starts,
`repeatEntry` stores the entry as done. The ID, name and question stayed. A repetition now has the cutoff of [K281](k281-repetition-erases-later-data.md), so it needs neither a closed visit nor a lesson that has not started.
`TestErasureFromAFutureLessonOutlastsARestoreOfAnOpenVisit` and the tests of K281 show it.

**K276.** `eraseFromRecording` assumed that the student is in the content if a recorder is silent, also before the lesson. `ErasedUsers` is permanent, so the replay lacked what the student said later.
It now assumes that only for an ended class. The erasure is still pending. `TestErasureReachesEveryStoreOrNamesTheClassAsPending` has the case.

An independent, model-run test of the operator's tools showed the same loss without a fault: the recording of a future lesson had the student's ban, so the search found them. Now no erasure lists a student before the end of a lesson.
A ban or a removal stays, as in floor control. Any other event, a voice or a view keeps the lesson pending, where a view used to be removed at once. `TestSearchTellsAnExclusionFromOtherEvents` has the recorder's side.
