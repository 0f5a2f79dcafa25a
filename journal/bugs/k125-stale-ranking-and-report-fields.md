# K125: a stale final ranking, and reports without their class's fields

**Found by** independent, model-run tests of floor control and of the clients.

**How it showed.** A ranking that was read right after the end lacked a late visit for ten minutes, and gateways disagreed. The
attendance report's `class` lacked `external_id`, `course`, `title` and `scheduled_start`, and files were dated by the placement.

**Cause.** `loadScores` took the end of a class for the end of its changes, but relays report visits for 15 minutes more.
`newAttendance` described the class without `ConvertRecord`.

**Fix.** A ranking gets the long lifetime only with the milestone of the final attendance. Reports use `ConvertRecord`, and file names
the planned start.

**Cost.** A gateway reads the attendance of a class in demand every 10 s for 15 minutes after its end.

**Tests.** `TestRankingGainsAVisitThatIsReportedAfterTheEnd` and `TestReportsDescribeTheClassAsTheListDoes`.
