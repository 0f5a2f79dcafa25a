# A question was refused as too frequent after the student's outage

**Found by** an independent, model-run test of a record of clients. Two questions were 12 s apart, and the first reached a relay 4 s late.

**Cause.** Floor control measures the interval between arrivals.

**Fix.** A question that was asked in time waits in the client until 10 s after its predecessor's first answer. Trusting the client's
time would let a modified one ask in bursts. Holding the question in the outbox would block an acceptance or a Leave behind it.
The first fix submitted a refused question again. An independent, model-run test of it then saw the order 1, 3, 2.

**Cost.** Its answer takes up to 10 s for each question before it.

**Tests.** `TestQuestionsThatAreSpacedOfflineAreAccepted`, `TestQuestionsKeepTheirOrderAfterALateOne`.
