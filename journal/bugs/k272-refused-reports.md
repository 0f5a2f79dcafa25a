# K272: After a replacement of the ticket key, a student was missing from a complete attendance report

**Found by** an independent, model-run test of [K115's fix](k115-stolen-relay.md), which caused it. One machine had loaded the new key 7 s before the others, and a student rejoined there meanwhile.
A student whose machine loaded it last was counted for 28 of 76 s.

**Cause.** A floor node refuses a relay's report if it cannot verify the route's proof. The relay took the refusal for the answer, and discarded the visit's start. Its later reports had no changes.

**Fix.** A refused report stays unanswered, and is repeated with the usual backoff. A relay gives it up ten minutes after that route's last visit, because the proof of a replaced key never becomes valid.

**Cost.** One small log entry every 4 s for each such relay and class, for up to ten minutes. A drain of that relay meanwhile runs to its timeout.

**Tests.** `TestRefusedReportIsRepeatedUntilTheLeaderHasItsKey`, `TestReportThatIsAlwaysRefusedExpiresWithItsRecorder`.

## K274: Visits under the replaced key were still lost without a mark

A further model-run test reloaded the floor nodes 30 s before the others. A student who attended meanwhile was missing from a complete report in 4 of 6 runs, and in none of 5 before the fix above. That difference is untraced.
The old route's reports are never accepted, and the relay's first report under the new route counted for all that it knew of the class. Such a report now has a gap over the refused visits.
The cost is a mark also where the refused report is accepted later, or where a stolen relay has sealed a forged route into a ticket. `TestReportUnderANewRouteMarksTheRefusedVisitsOfTheOldOne` shows it.

## A lead that was no bug: a quiz's reveal beside refused reports

The reveal might have skipped the answers that wait at such a relay. In virtual time, with floor control's own filter refusing every proof, it waits its 10 s, whether or not the student's visit had been reported.
The answer is pending meanwhile, and is counted once the floor node has the key, by a recount if the reveal has passed (`TestAnswerAtARelayWhoseReportsAreRefusedCounts`).
By the code, an answer under a key that is never loaded again is never acknowledged, and its session is dismissed. That was not run.
