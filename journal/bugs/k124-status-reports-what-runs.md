# K124: status passed for changes that nodes did not use

**Found by** an independent, model-run test of the operator's tools. This entry covers the settings, the keys, one alert and `capacity`.

**How it showed.** After a reload, recorders reported a `recording_bucket` that they ignored, and their next restart hid the recordings. A gateway with an outdated `webhook.key` was not named.

**Cause.** A reload refused only listed fields, and `status` compared only listed keys.

**Fix.** A reload refuses a change of any field of the cluster file, unless the field's tag says that the role can follow it. That adds `recording_bucket`, `translation_directory`,
`data_directory` on every role, and the node's own `has_predecessor`. Gateways report digests of their webhook keys, their `tls_certificate` and their file's nodes, which
the command compares with the cluster directory. A node also reports a membership file that it cannot write, and repeats the write.

`ClassroomNoQuorum` needed two leaderless nodes, so it missed a spread shard with one replica or none. It now also fires when fewer groups are led than the cluster has (`deploy/alerts_test.yaml`).

`capacity` counted one class's surplus viewers against another's estimate, because load reports have no count for each class. It now asks the relays, once for each request or scrape,
while viewers are present and a class has an estimate (`TestCapacityCountsEachClassesViewersAgainstItsOwnEstimate`). An upper bound without those counts would have doubled the plan for a full evening.

**Cost.** A refused reload also holds back its other changes, until the node restarts. The bucket's credentials are in the environment, and are not compared.

**Tests.** `TestEveryChangedFieldIsRefusedOrReportedByANodeThatUsesIt` and `TestStatusNamesAGatewayWithAnOutdatedSecretOrWithoutItsCache`.

**A class without a teacher.** While a core was missing, `status` called each such class unrecorded, because a recorder cannot rule out that the teacher is at that core. A recorder now also lists the classes
whose heartbeats arrive, and the gateway asks floor control whether one of those has a teacher. Without an answer, the class stays a problem. The recording still marks that absence as a gap, because the teacher
may have been behind a partition. The cost is one read a second for each such class and gateway (`TestStatusPassesForARecordedClassWithoutATeacherAfterACoresDrain`).

**A node that is cut off from one gateway.** Its report came through another gateway, which hid the broken path. Every node now asks each gateway in turn for revocations, so a gateway names an enrolled node that
answers, but whose own requests have not arrived for a round and 2 s (`TestFaultStatusNamesAnEnrolledNodeThatCannotReachTheAskingGateway`). That costs no message.

**Still open: a block of only UDP.** An independent, model-run audit dropped an idle relay's UDP to the cores, and `status` did not name it, because `coreProbe` connects only over TCP.
A fix needs a probe that a core answers over UDP. None was attempted. `TestRelayReachesNoCoreThatAnswersOnlyOverTCP` is expected to fail. It tests the probe alone, against an address with only a TCP listener.
