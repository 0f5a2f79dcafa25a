# K231: A student read a quiz's result after the end, answered, and was scored

An independent, model-run test of [K106](k106-timely-answers.md)'s fix cut off the teacher during a quiz, and ended the class over HTTP. `results/me` gave the correct option 1.2 s later, and an answer after that counted.

Since that fix, an answer counts if it reaches a node before the end's stamp. The gateway waited only a second for that stamp, and then published the result without it.

A student's results and the ranking now get 503 while the end has no stamp and the last quiz was not revealed, at most until the attendance is final. Floor control's estimate of the end was rejected as the limit, because it can be wrong by a second in either direction.

`TestScoresHideAnOpenQuizUntilTheEndHasItsStamp` shows it.
