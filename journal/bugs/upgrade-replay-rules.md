# The upgrade from disk format 2 erased quizzes and scores

Found by an independent, model-run test of the operator's tools. Under 278ff43 a teacher lowered all hands, and then gave quizzes. After the
upgrade, and after a restore of the old backup, the report had no answers and no scores.

**Cause.** Format 3 replayed old entries by its own rules, which add an event when all hands are lowered, and when the author of the shown question is
banned. Every later event index shifted, so the logged answers, closes and stamps named the wrong events.

**Fix.** An entry without `Conditions` has the rules of its own format. To find the other differences, the logs of about 1,900 test shards
were recorded under fadbd99 and 278ff43, replayed, and compared with those releases' snapshots. That showed two more, both quiz fields.
Three differences remain, to which no entry refers: the numbers of hands, the start of a grant, and whether an empty report counts as deleted.
Two logs had slide chunks of sizes that no gateway sent.

The first attempt stopped there, and would have broken a class that ran across the upgrade to a7ea9ab, whose entries name the shifted indexes.
So the conversion of a store of format 3 marks its remaining old entries with the rules of format 3.

**Remains.** What a7ea9ab has erased returns only from a backup that 278ff43 wrote.

**Cost.** None at run time. The samples take 0.5 MB.

**Tests.** `TestLogsOfFormats1And2ReplayToTheirSnapshots`, with the recorded logs that add coverage or differed, and
`TestStoreOfVersion3KeepsItsRulesForOlderEntries`.
