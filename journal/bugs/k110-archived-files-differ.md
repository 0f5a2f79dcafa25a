# K110: replicas could hold different archived files unnoticed

**Found by** a review of what the journal admits: [k05-upgrade.md](k05-upgrade.md) and [archived-board-header.md](archived-board-header.md). It was never reproduced.

**Cause.** No log entry rewrites an archived class's files, and nothing compared them. A store that a7ea9ab converted can have other audit records than
its peers, and an interrupted transfer can mix two replicas' chunks. A read then depends on the leader.

**Fix.** Every 10 s, each shard's leader sends the digest of one archived class. A follower that has the class at the same log index compares its own, and
`status` names the class until the two agree. The digest omits the board's header, which differs harmlessly before format 6, and the slides.

**Limits.** Nothing repairs a difference, because no replica can know which bytes are right. A record that all replicas have lost stays lost. A follower
forgets its findings at a restart until the next pass, which takes a day for 8,640 classes in one shard.

**Cost.** One read of a class's files every 10 s for each replica of a shard, and one new message.

**Test.** `TestReplicaWhoseArchivedFileDiffersIsReported`.
