# K272: After a replacement of the ticket key, a student was missing from a complete attendance report

**Found by** an independent, model-run test of [K115's fix](k115-stolen-relay.md), which caused it. One machine had loaded the new key 7 s before the others, and a student rejoined there meanwhile.
A student whose machine loaded it last was counted for 28 of 76 s.

**Cause.** A floor node refuses a relay's report if it cannot verify the route's proof. The relay took the refusal for the answer, and discarded the visit's start. Its later reports had no changes.

**Fix.** A refused report stays unanswered, and is repeated with the usual backoff. A relay gives it up ten minutes after that route's last visit, because the proof of a replaced key never becomes valid.

**Cost.** One small log entry every 4 s for each such relay and class, for up to ten minutes. A drain of that relay meanwhile runs to its timeout.

**Tests.** `TestRefusedReportIsRepeatedUntilTheLeaderHasItsKey`, `TestReportThatIsAlwaysRefusedExpiresWithItsRecorder`.
