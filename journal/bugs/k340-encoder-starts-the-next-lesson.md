# K340: An encoder that reconnected after its lesson's end started the next one 50 minutes early

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** End class closed the WHIP session, and the encoder reconnected by itself with its course token. The next lesson went live with the previous room's camera, and its away timeout ended it before its scheduled start.

**Cause.** A course's token joins any lesson of the next hour, and an encoder starts whichever class it joins.

**Fix.** Without `class`, WHIP gets 409 for a lesson that has not started and is over 15 minutes ahead, unless the token's user is in it.
Within those 15 minutes an encoder still starts the lesson, as the manual says: one that reconnects cannot be told from one that a teacher has started for it.

**Cost.** An encoder that starts a lesson earlier needs `class`. The changelog has that step.

**Test.** `TestEncoderStartsALessonEarlyOnlyBesideItsOwnUser`, and a row of `TestEndpointsRefuseBadRequestsWithoutReplacingTheTeacher`, which fails without the check. The finder's script passes on real processes.
