# K251: After a restore, a canceled lesson was scheduled, and later ended by itself

An independent, model-run test of the operator's tools canceled a future lesson between the backups of two nodes with spread shards. After the restore, the directory listed it and accepted a new start, but its shard had the end.

**Cause.** The comparison after a rollback repeated an end that only the directory had, but not one that only the shard had. That was left to the check for absent teachers, which reads only classes with cores.

**Fix.** The comparison now ends the record too, under the rules of format 9. It first runs with a gateway's first list after the rollback, so the lesson can be listed as scheduled for that moment.

**Test.** `TestClassWhoseEndOnlyTheDirectoryLostEnds`.
