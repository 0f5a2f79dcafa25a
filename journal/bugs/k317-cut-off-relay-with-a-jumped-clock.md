# K317: A cut-off relay whose clock had jumped refused a timely quiz answer

**Found by** an independent, model-run review of the limits of [K115's fix](k115-stolen-relay.md#stepping-the-class-clock). It was shown in the simulator only.

**How it showed.** A relay's clock jumped by a minute while it reached no core for 5 s. An answer 2 s into a quiz of 20 s got `QuizClosed`. Without the jump it counted.

**Cause.** A relay cannot tell a jump from a pause. It holds answers until a heartbeat confirms its clock, but for at most 3 s, and then dates them by its own. Visits were dated in the same way: after a jump of a minute, a student who reconnected to that relay had 10 s of 36, in a report without a gap.

**Fix of the answers.** After the 3 s, the relay submits an answer with both possible arrival times. If they disagree on whether it is late, floor control leaves it undecided, and from the reveal on stores it as unverified.
When a core confirms or corrects the clock, the relay dates the answer again, and a timely one counts. That must happen before the reveal or within 30 s of the arrival, and before the class ends. Otherwise the stored choice stays marked.
The student gets no receipt meanwhile, because one with the jumped time would make the answer late at every other relay.

**Narrowed for visits.** A relay keeps the changes that it has reported with an unconfirmed clock. If the clock then steps back, it reports their visits again with the right times, and a gap.

**Rejected.**
- Holding answers or reports until the next heartbeat: after a true pause, a relay that reaches only floor control would pass on none, and after the class's end no heartbeat need come.
- Counting an undated answer while the result is secret: after a true pause, a modified client would gain that pause.
- Asking floor control's wall time whether the gap was a jump: replies that were queued during a pause look like a jump, and a relay that holds its reports gets no fresh one.

**Still open.** A visit that ends while the clock is wrong stays too long, in a report that says `UNVERIFIED`. Floor control stores the union of a student's ended visits, so no report can retract one.
If the relay never reaches a core again, nothing is corrected, and the jump causes no mark.

**Cost.** One optional field in a command of disk format 9 and wire 8. A late answer at a relay that was paused across the deadline and reaches no core is marked as unverified, where it was refused as late.

**Tests.** `TestTimelyAnswerCountsAlthoughTheClockOfACutOffRelayJumps`, `TestLateAnswerNeverCountsAtACutOffRelayThatWasPaused` and `TestVisitKeepsItsDatesAlthoughTheClockOfACutOffRelayJumps`, of which one case is expected to fail, as are the two cases of the first whose answer stays marked. All run in the simulator only.
