# A restore took the backup of an abandoned upgrade

**Found by** an independent, model-run test of the operator's tools. It upgraded, took a backup, went back to a7ea9ab with an earlier backup, upgraded again, and took another. A restore from both took the older.

**Cause.** Backups were ordered only by their logs. A restore by a program of format 3 or older starts no log epoch, so the history with more elections won.

**Fix.** A backup has its time in the gzip header. A restore refuses two backups of one node if the later one's log ends earlier. The original case now gets that refusal.

**Open (K4).** The rule misses backups of different nodes, and those of earlier releases, which have no time. Comparing different nodes' times was rejected by reasoning: a lagging
replica's `--allow-stale` backup or a wrong clock looks the same, and with shards on different nodes both files are needed, so a refusal would block the restore.

**Cost.** Two backups of one state are no longer equal byte for byte.

**Tests.** `TestRestoreRefusesBackupsWhoseLogsContradictTheirTimes`. `TestRestoreTakesNoAbandonedBackupOfAnotherNode` is expected to fail.
