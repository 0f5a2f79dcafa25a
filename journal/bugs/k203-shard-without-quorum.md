# K203: new classes were placed on a shard without a quorum

**Found by** an independent, model-run test of the core under faults.

**How it showed.** With three of ten floor nodes down, six of eight shards had a quorum. A new class went to one of the other two, had no video and no board,
and could not be ended.

**Cause.** `Topology.PlaceClass` knew only loads and regions.

**Fix.** The gateway passes the shards for which it knows no leader with a quorum. They are chosen only if all are in that state, also for future classes.

**Limit.** A future class keeps the shard of its creation, because that holds its slides, quizzes and bans. It needs that shard's quorum like any running class.

**Cost.** None beyond a less even spread during an election.

**Test.** `TestNoClassIsPlacedOnAShardWithoutAQuorum`.
