# Moderating thousands of questions

With 2,147 waiting questions, the teacher and all three moderators saw the same four oldest, and a student learned nothing of the outcome.
None of the rejected options below was built.

| Decision | Rejected option | Reason |
|---|---|---|
| Floor control groups the questions | Grouping in the moderator's page | An answer holds about 20 short questions, so a page would need 500 reads to see 10,000 |
| A request names a group by one of its questions | An ID for each group | The reply closes that question, so a second reply is refused without any further state |
| Batches are leases on the log's wall clock | Assignment by a hash of the question | Floor control does not know which moderators are working |
| A student polls for replies every 10 s | An event for each reply | Events reach every viewer. At most 10,000 students have a waiting question, which gives 1,000 reads a second |
| A closed question moves to its author's record | One list for the class | The records are in copy-on-write pages, so snapshots and the export encode them on another goroutine |
| Texts are compared in Unicode's form NFC | NFKC, as for class names | NFKC makes `x²` equal to `x2` |

`TestThreeModeratorsAnswerEachQuestionOnceThroughALeadersDeath` answers 10,000 questions in 2,500 groups, on simulated replicas.
