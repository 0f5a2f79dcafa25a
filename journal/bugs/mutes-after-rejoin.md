# A Go client reported an old mute after its rejoin

**Found by** an independent, model-run test of a record of clients. After a restore, the last `OnMutes` still silenced a slot that had a new occupant.

**Cause.** The new session reports only differences from a stage without mutes.

**Fix.** The rejoin reports that state first. The same test saw `OnSlide` supply images again. That must stay, because a restore reuses slide IDs, and its comment now says so.

**Cost.** A mute that outlasts the rollback is reported as ended and then as begun.

**Test.** `TestRejoinReportsTheEndOfEarlierMutes`.
