# K379: Writing that was prepared under 4a4d6b9f still reaches students

**Fixed later.** Snapshots now omit that writing, and the start moves it to a file for staff ([decision](../decisions/first-page.md)). The rest of this entry is from before that.

**Found by** an independent, model-run test of the operator's tools, twice on real processes.

**How it shows.** Under 4a4d6b9f, a program draws on pages of a future lesson. After the upgrade, a student who joins two days before the start has those strokes in the snapshot. The page does not show them.

**Cause.** The fix of [K114](k114-unshown-pages.md) refuses new draws. Those of earlier entries are already in the class's state, which every student's device receives.

**Considered, and not built.**

- Removing the strokes at the upgrade loses the teacher's confirmed writing, and old entries must replay to the same state.
- Refusing students before the start only postpones the leak, because the start reveals one page and the snapshot has all.
- Withholding the strokes needs a second board for students, as K114 has rejected. Such classes also have no record of their shown pages.

The changelog's upgrade step replaces such a lesson. That is no fix.

**Test.** `TestWaitingStudentsGetNoWritingThatFormat8HasPrepared` is expected to fail.
