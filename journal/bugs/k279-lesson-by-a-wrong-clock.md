# K279: A gateway with a wrong clock chose the wrong lesson of a course

**Found by** a model-run reading of the gateway's uses of its clock, and reproduced in a test of the gateway.

**How it showed.** With the gateway's clock 3 hours behind, a course's token joined an earlier lesson that was never held, and not the one that started in 10 minutes. With the clock 3 hours ahead, that lesson was `waiting` instead of `scheduled`.

**Cause.** The gateway listed the active lessons by the time on which the floor nodes agree, and then chose among them by its own clock.

**Fix.** The choice, a class's state, the coming viewers, an erasure's test for a due lesson, a join token's expiry and the timeout of an empty recording use the agreed time. The end of a class without a teacher still needs both clocks. The spreading of classes over shards
and cores keeps the local one, whose error can only unbalance it.

**Test.** `TestTimetableFollowsTheAgreedTime`. It does not cover the last three.
