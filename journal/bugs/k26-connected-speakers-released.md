# Connected speakers were released as disconnected

**Found by** independent, model-run tests of the media nodes and of a record of clients.

**How it showed.** After 17 s in which the teacher's core was cut off, every speaker was released. So was a muted speaker at another core than the teacher's,
and, 30 s after a core's restart, a speaker whom a moderator had promoted.

**Cause.** One core took its own view as proof, also without a quorum, and its request waited out the partition. The teacher's absence was dated from the newest
epoch, which each restart renews.

**Fix.** Each core names the speakers whom it hears in its watch, and the leader returns the union. A core without a quorum tells its peers instead. Silence counts
only with a quorum, and not across a pause. A release is sent once and decided anew, never queued. The absence is dated from `DepartureIndex`.

**Limit.** A core that is cut off from everything looks dead. If the teacher vanished with it, its speakers keep their slots for the teacher's 30 s. Otherwise they lose them after 15 s.

**Cost.** A few bytes in each probe and update of a class with speakers, and six bits of the stamping state. Time without a quorum postpones a release.

**Tests.** `TestSilentSpeakerAtAnotherCoreKeepsTheSlot`, `TestSpeakersOnBothSidesKeepTheirSlotsThroughAPartition`, `TestModeratorsSpeakerOutlastsARestartOfEachCore`.
