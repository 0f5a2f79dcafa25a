# A device that returned in an outage lost its new writing

**Found by** an independent, model-run test of the fix of K7, which had caused it.

**Symptoms.** Another device had changed the board, and the teacher returned to the first without a quorum. One Undo discarded all later
writing and published the undone stroke. A reload discarded everything. Separately, Undo stopped after an erasure on a page whose turn was pending.

**Causes.** The queue cut its own entries at the first undo, and stored them under the superseded session. The history took every stroke of an
unloaded page for one that might be gone.

**Fix.** Each entry names its author's session, and the next page asks floor control about each author until one is not superseded.
`board-rebase.ts` cancels each undo against the unsent operation that it reverts. It discards, with a notice, only an undo of an earlier record
and a clear of a page that an obsolete turn selected. A stroke is uncertain only after an undo with an unknown effect.

**Rejected.** Repeating the obsolete turn could show a slide that the other device has uploaded. Strokes stay on their page without it.

A later test of that kind wrote under the cover of an obsolete page turn, and the strokes landed on the other device's hidden slide. They are now discarded
with the turn, and the teacher is told, unless that page is the shown one. Refusing the pen meanwhile would also stop a teacher who has only one device.

**Cost.** After a change of device, one more round trip before a reloaded page's first stroke.

**Tests.** `web/test/board-recovery.test.ts`.
