# A question was refused as too frequent after the student's outage

**Found by** an independent, model-run test of a record of clients. Two questions were 12 s apart, and the first reached a relay 4 s late.

**Cause.** Floor control measures the interval between arrivals.

**Fix.** The client submits a question again, 10 s after its predecessor's acceptance, if it was asked in time and then refused. Trusting the client's
time would let a modified one ask in bursts. Holding the question in the outbox would block an acceptance or a Leave behind it.

**Cost.** Its answer takes up to 10 s for each question before it.

**Test.** `TestQuestionsThatAreSpacedOfflineAreAccepted`.
