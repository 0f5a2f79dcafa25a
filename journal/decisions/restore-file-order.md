# A restore never chooses between backups

This supersedes [the comparison of times and logs](../bugs/abandoned-backups.md).

**Wrong rule.** A restore took each group from the backup with the highest log position. Positions do not order two histories, so an abandoned backup could win (K4).

| Option | Result, by reasoning |
|---|---|
| Compare the backups' times | A wrong clock or a stale replica looks like a rollback, and formats before 7 have no time |
| Refuse only different positions | Two histories without log epochs can end at the same position |
| Refuse every overlap, unless the operator orders the files (chosen) | Nothing is inferred. Shards on different nodes can still be restored with `--use-file-order` |

**Cost.** A script that passes overlapping backups needs the flag, even for identical files.

**Tests.** `TestRestoreTakesEachGroupFromTheFirstBackupThatHoldsIt` and `TestBackupOverlapsNameEachCopyOfAGroup`.
