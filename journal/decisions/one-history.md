# One class ID has one history, and erasures and deletions are tombstones

This replaces the gateways' ledger of [K112](../bugs/k112-erasure-misses-stores.md), and closes K353, K355, K360, K382 and K383.

## The problem

A restore let a class ID be taught twice. Every repetition of an erasure then had to guess which history it met, by log epochs, dates and generations.
Ten bugs came from those guesses (K273, K281, K282, K290, K329, K330, K355, K356, K359, K360), and two fixes of K360 were withdrawn.
The ledger was a second replicated store without a quorum, and deletions were not in it.

## Successors

A class lives in one log epoch of its shard, and no ticket is issued for another. After a rollback the directory ends the class and adds a successor, in one entry.
A gateway ends the predecessor in the shard, copies its content through the log, and then opens the successor.

| Option for the content | Result |
|---|---|
| Rename the class inside the shard | Not built. Slides are files under the class's ID, and a shard's parts are stored and restored at different log positions, so an entry may touch only one class |
| Seed the successor with an encoded state | Not built. Recorders, event files and shown pages all assume that a class's events start at index 1 |
| Replay the board as teacher's requests | Not built. Each needs a stamp from a core, and a future lesson has none |
| **Final events at the clock's origin, in idempotent entries** | Chosen. Everything downstream sees ordinary events, and several gateways can copy at once |

**A wrong first version.** It gave the successor a new origin of its clock and no cores. A lesson that had been taught after the backup then looked canceled, with a complete and empty attendance,
where the earlier rule said `UNVERIFIED`. The successor now keeps the origin and the generation, so the existing rule for gaps applies unchanged.

**Placeholders.** A timetable of 2,000 lessons leaves 2,000 ended predecessors. Their `class.ended` would tell an integrator that each lesson is canceled. So a predecessor without a known start has no event,
and only the unfiltered list of ended classes shows it. It must stay a record, because the recorders can have the lost lesson under its ID.

**Costs.** A turn on stage, raised hands and the undo history do not survive a restore. The attendance and the recording of an interrupted lesson are split between two IDs.
Slides are stored twice until the predecessor is deleted, and an erasure is pending for the predecessors' first 15 minutes. Cores no longer keep mutes across log epochs.

## Tombstones

The design review proposed an erasure with a date, which covers the classes that started earlier. A wrong clock would then destroy a later lesson, so no tombstone has a date. The rule is that **an erasure covers every class that had ended**, and there are two proofs of that:

1. The directory lists the classes that have ended since the last erasure in a tombstone of its own, just before the erasure's. That costs 5 bytes for each class, once, and not once for each erasure as the ledger's lists did.
2. A class that a rollback had dropped is from an earlier log epoch than the erasure. Epochs follow the wall clocks, so a record also has the newest tombstone at its creation, and an older erasure never covers it.
   A `lost-ID` class has no record, so the shard stores the epoch in which it created each class.

The directory derives the tombstones of deletions and of recordings from its own changes, in the same entry. That removes K282's kind, in which the two disagreed, and covers `retention_days` without code.
An erasure from a future lesson keeps its cutoff, because the student can return within the same history.

| Option for the copies | Result |
|---|---|
| Floor nodes and recorders, as the review proposed | Rejected. A recorder's certificate may change nothing in the directory, and a stolen one could forge the deletion of every class |
| Each floor node proposes its own file | Not built. The documented reason for a restore is the loss of most floor nodes' disks, so other nodes need copies anyway |
| **Floor nodes and gateways, reconciled by the gateways** | Chosen. It uses the existing queries, and the directory and the files answer the same request |

A reply is unconditional once most of the directory's floor nodes have the tombstone. A merge needs most of them with a complete file, or else every node. A dead gateway therefore blocks reports only if most floor nodes have lost their disks too.

**Undeletion** is a tombstone that names the deletion that it revokes. It always has the higher ID, so transfers go in descending order, and the directory applies nothing until a merge is complete.
Otherwise a transfer that is interrupted between the two would delete the class again.

**Orphaned recordings.** Only a class's files lead from a hash back to a student's ID, and a restored class can have a voice that its files lack. An erasure therefore also searches the recordings that the directory lacks, and stores tombstones for them.

**The ledger's import** keeps each entry's limits, because the data from before disk format 10 can have two histories. A format 9 backup whose record lists an erased voice for all epochs still removes a second lesson that format 9 recorded under that ID.

## Evidence

`TestRandomHistoriesKeepEveryRemovalAndDestroyNothingElse` runs a real gateway, two real floor nodes and the real files against a model that knows only the order of operations. It restores the directory and the shards together or separately, and empties random copies.
It was written together with the tombstones and after the successors, not before them, and it passed its first run. Its final form passes 150 seeds of 50 steps. Its recorder is a list of voices, and it creates no attendance rows, which the tests on real processes cover.

Ten planted defects were then run against it and its scripted cases, with 12 seeds. Eight failed at once. Two survived:

| Defect | Why it survived | Change of the test |
|---|---|---|
| No erasure covers a dropped class | A gateway that runs through a restore reads its cached classes, which creates them in their shards. So the class was never dropped, but listed as an empty `lost-ID` | The gateway now mostly stops for a restore, as the manual prescribes |
| An erasure from a future lesson has no cutoff | No seed had the student return before a backup | A scripted case |

A later run of 60 seeds on busy CPUs found a bug in the product. A class with an erasure from a future lesson was adopted just after the gateway's pass through all classes, so its reports got 503 until the next pass, a minute later.
A read now repeats such an erasure itself.

After a restore, 2,000 future lessons and one class with 100,000 strokes all had their successors within 4.0 s, and that class within 3.2 s (measured once on the shared machine, in one process with one replica for each group).

An upgrade was tried on real processes: 35f0f1e9 taught a recorded lesson, erased a student and deleted a class. This version then imported both ledgers and removed them. After restores of three format 9 backups,
neither the student nor the deleted class returned, until `class undelete` and another restore brought the class back. In a second trial, a running class and a future lesson of format 9 kept their IDs through the upgrade.
After a restore of their format 9 backup, both successors gave PDFs and quizzes of the same sizes as before.

Three earlier reproductions assume that a class keeps its ID through a restore: an erasure of a voice, a deletion of a recording, and a lesson that is continued. They pass when they name the earlier ID,
and when the last waits a minute for the final manifest. That recording then has only the first part of the lesson.

## What went, and what stays

The ledger's six files went, with the cores' ranking of two log epochs, their retained mutes, and the recorders' reading of an earlier epoch's audio.
`LogEpoch` stays in tickets and proposals, where it fences a rolled-back class, and in the keys of recordings and the replay's timeline, because existing recordings have several epochs.
The generations of members and questions stay for the cutoff of an erasure from a future lesson.

## Left to do

- A reply by name describes only the newest ID, so nothing joins the attendance or the recording of a lesson's two IDs. `class delete` needs each ID.
- A predecessor's end gets no stamp, because no core hosts it in the new epoch. Its recording therefore waits a minute for that event.
- An erasure from one course stores no tombstone for an orphaned recording, whose course is unknown. The erasure names that recording as pending.
- The set is never pruned, and each change rewrites a node's whole file. Every gateway repeats each erasure and copies each successor, instead of sharing that work.
- No browser test covers a rejoin into a successor. The page joins by name and compares no IDs, which was only read.

## An independent trial

The trial ran restores, erasures and quizzes on real processes. The quizzes held through 480 answers under kills and pauses. Successors had five defects, none of which the model test had shown.

| Defect | Cause | Result |
|---|---|---|
| A deletion of the earlier ID during the copy left the successor with 2 to 7 of 150 slides | The copy treats a missing file as an empty one | The deletion is refused until the successor opens |
| A successor served an empty board and no bans during the copy | Only joins and writes waited | Reads wait too |
| `GET CLASS/log` served an erased student after a restore | The log relied on the archival, which a restore undoes | It is refused while an erasure is unconfirmed |
| A page whose slide had been replaced after it was shown left the notes | The rebuild knew only shown and unshown pages | Such a page is shown without its slide, which it gets last |
| A second restore of one backup drops a lesson whose earlier ID has been deleted | The tombstone names the ID that is running in that backup | Open as K395. Continuing it would copy content whose deletion was promised |
