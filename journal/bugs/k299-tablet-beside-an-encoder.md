# K299: The tablet of a teacher with an encoder could clear the next teacher's board

**Found by** an independent, model-run test of the clients. The fix of [K237](k237-encoder-replaces-the-tablet.md) left this hole.

**Symptom.** A teacher taught through an encoder with its own user ID, and wrote on a tablet. After another teacher's takeover, that tablet's Clear page was accepted.

**Cause.** Floor control listed the replaced users, and learned of a user only when they held the epoch.

**Fix.** The list is gone. A takeover ends every earlier tablet, apart from the new teacher's and those of users from whom only an encoder has taken over.

**Cost.** A tablet with another user ID than the new teacher's page must join again after that page's takeover.

**Test.** `TestTabletOfAUserWhoNeverHeldTheEpochEndsAtAnotherUsersTakeover`, which failed before the change. The finder's script passes.
