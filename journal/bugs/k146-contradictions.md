# K146: the documents contradicted each other

**Found by** a model-run comparison of every promise in the manual, the changelog, `openapi.yaml` and the command's help. It listed 26 contradictions, X1 to X26.

**Cause.** A fact stood in up to four places, and a change rewrote only one. Known bugs were also written into the manual as if they were the design.

**Fix.** Each was compared with the code. The stronger promise stays, unless it was plainly a mistake. Where the code misses it, that is an open bug.

| No. | Subject | Resolution |
|---|---|---|
| X1 | A restricted relay's false events | The promise stays. **Open:** K115 |
| X2 | `DELETE CLASS/attendance` | It deletes the recording too, as `class delete` does |
| X3 | The default of `--id` | The help was wrong. A deletion requires it if several classes have the name |
| X4 | Who deletes a recording or a voice | Only `admin` and `integration`, as `gateway/permissions.go` enforces |
| X5 | Metrics' labels | No label may name a class. `classroom_recording_interrupted` had one. It is now a count, and the alert refers to `status` for the names (`TestUnrecordedTimeIsReportedAndMarkedAndSparesTheClass`) |
| X6 | A quiz's duration | It stays a minimum. [K106](k106-timely-answers.md) lowered the threshold. **Open:** a forward clock step of up to 150 ms (`TestQuizKeepsItsDurationThroughASmallClockStep`) |
| X7 | Audio on an overloaded relay | It stays for those who are served, and new students wait, as T21 says. **Open:** K56 |
| X8 | Students on one link | They give up video for each other's audio. K55 has the misses |
| X9 | Erasure "for good" | The promise stays. **Open:** K112, after a restore. The audit action `erase` names no student |
| X10 | A repeated creation | Any setting but the region must be equal, as `checkSameSettings` enforces |
| X11 | A core's silence | The changelog's "every silence" was a mistake. [K11](k11-unflagged-attendance.md) defines a silence as over 15 s, because nodes report only every 10 s |
| X12 | A student's session token | It lasts 24 hours, only plays the recording, and cannot renew itself |
| X13 | The teacher's ID | Students must not get it. The HTTP API omits it. `EventEpoch` had it, and has `*` from disk format 9 on (`TestNoEventGivesAStudentTheTeachersID`). Earlier events keep it, because old logs must replay to the same state. That their replays give it to students was a wrong guess: a gateway serves only the page's events, which lack it (`TestReplayOmitsTheTeachersIDOfAnEarlierRelease`) |
| X14 | Restricted keys | A machine without a gateway or core gets them, as `needsTicketSigningKey` decides |
| X15 | Downloads | The table of personal data has them |
| X16 | The number of targets | T1 to T26 |
| X17 | Webhooks | [K108](k108-webhooks-at-least-once.md) made "at least once" true |
| X18 | A removal | At least a minute |
| X19 | Ranking, result and `POST` of quizzes | The short texts omitted conditions: marks above 0, the wait for timely answers, and quizzes that the list has |
| X20 | The CSV's columns | One list, in the order of `WriteCSV` |
| X21 | Two pairs of figures | 3.1% is the figure of one suite, and lies within K57's range. A relay takes 0.34 cores |
| X22 | Firefox | Teachers may use it. **Open:** K53 |
| X23 | Roles and bodies | `integration` was missing. No issued token has the role `tablet`. Files have their own limits |
| X24 | The time to stop | 8 s is a fixed node's handover. An enrolled one needs up to 37 s |
| X25 | Lists in the operations page | They have the four alerts, `recorder` and `webhook.key` |
| X26 | `recording captions` | The help says that the two flags are alternatives |

**An attempt at X6.** A core cannot tell a small step of its own clock from a late timer, so some threshold must remain. Extending every timed quiz by 151 ms at its opening made that test pass.
It was undone: two such steps still shorten a quiz, every quiz gets another event, and a restarted core moved the close again, which `TestQuizKeepsItsCloseAlthoughTheCoresLoseItsStamp` forbids.

**A second attempt at X6.** A threshold of 50 ms, just above a core's tick of 20, also made that test pass, and broke no other test of quizzes in virtual time. It was not kept. Each stall of a busy core would
then append an event, during which answers wait, and smaller steps still add up. No threshold is a whole fix: enough steps below a timer's jitter are a fast clock, which a class's only core cannot notice.

The changelog also omitted that `JoinReply` lost `GetDialConfig` and `GetParticipantConfig`.

**Cost.** To stay under the manual's cap, single runs and tuning details moved to [a page of the journal](../measurements/manual-details-4a4d6b9f.md).

**Tests.** No test compares sentences. `TestEveryLinkInTheArchiveResolves` and `TestManualIsShortAndNamesExistingSources` check links, sources and length.
X5, X6 and X13 were found by reading the code, and were then shown by those tests.
