# With the teacher away and a core down, the stage froze

**Found by** independent, model-run tests of floor control, the media nodes and a record of clients.

**How it showed.** An invited student never left the relay, and neither invitations nor lost speakers expired.

**Cause.** Without the teacher, only the first core expired slots, and only while it heard every peer. A silent peer also makes every path stale, since the teacher
may be there, and a client never moved to a stale parent.

**Fix.** Every core with a quorum expires slots, which [the shared reports](k26-connected-speakers-released.md) make safe. A client whose primary is stale moves
to a better parent that is stale too.

**Rejected.** Counting a silent peer as complete would hide a partition from the teacher.

**Cost.** Up to three log entries for one release. Clients still search for a path to the teacher in this state, so they hold more connections.

**Test.** `TestStageWorksWithTheTeacherAwayAndACoreDown`.
