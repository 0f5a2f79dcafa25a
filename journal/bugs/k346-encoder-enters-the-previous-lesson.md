# K346: An encoder that was started for the next lesson entered the previous one

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** An encoder had stopped over 2 minutes ago, and its lesson stayed `away`. Started again just before the next lesson, it made the previous one live. The mirror case was a lead: an encoder that returned while its own user prepared the next lesson started that one.

**Cause.** An abandoned lesson outranks a prepared one, and a lesson with the token's user outranks both. Each order is right for one of two histories that send the same request. A page shows the lesson before the join, but an encoder does not.

**Fix.** Without `class`, WHIP gets 409 with both names if the selected lesson is abandoned and a nearer one starts within 15 minutes, or if the token's user has left another lesson that is still `away` and has not taught the selected one.
An encoder that is back within 2 minutes, and whose user is in no other lesson, still counts as reconnecting, as the manual says.

**Cost.** An encoder that serves consecutive lessons needs `class`, or the end of the previous lesson. That holds also after the next one's scheduled start, where the guess was usually right. The changelog has the step.

**Test.** `TestEncoderGetsNoGuessBetweenAnOpenLessonAndTheNext` and `TestEncoderIsRefusedALessonWhileItsPreviousOneIsAway` fail without the check. On real processes, the finder's encoder is refused and the previous lesson stays `away`.
