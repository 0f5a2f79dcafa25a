# K327: Timely answers and questions were lost if the class ended just after a relay's stall

**Found by** an independent, model-run test of [K115's fix of the class clock](k115-stolen-relay.md), which caused it.

**Symptom.** Relays stalled for 700 ms and then heard no core. The class ended half a second after students had answered and asked. 30 of 120 answers scored 0, and all 120 questions were refused.

**Cause.** To a relay, a stall looks like a jump of its clock, so it held every request with an arrival time for up to 3 s. Floor control knew nothing of those at the end.

**Fix.** A jump can only make a date too late. So a relay holds only an answer that its clock places after the quiz's deadline, which after a mere stall is late anyway.
Dating requests as if the stall had been a jump was rejected: an answer that was chosen with the result known would count.

**Cost.** Until a relay whose clock has jumped steps back, which takes a round trip, it dates questions and a moderator's quiz requests too late.

**Test.** `TestRequestsAfterARelaysPauseCountAlthoughTheClassEndsBeforeItsNextHeartbeat`, which fails without the change. The finder's script passes.
