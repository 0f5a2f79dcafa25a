# K5: the upgrade from disk format 2

Found by an independent, model-run test of the operator's tools.

## Audit records disappeared

**Symptom.** After the upgrade and a snapshot transfer, one leader answered `GET CLASS/audit` without two acknowledged bans and the end.

**Cause.** Format 2 had no audit records, but the replay of its entries wrote them. A replica whose snapshot included such an entry wrote none, so
the replicas numbered all later records differently. A transfer sends only the files that are newer than the receiver's snapshot, which mixed two
numberings and left a hole. A read stopped at the hole without an error.

**Fix.**

- An entry without `Conditions` writes no record, so a conversion now gives every replica the same state.
- That alone leaves the stores that a7ea9ab has converted. So a transfer sends all audit records of each class, and an archived class is skipped
  only if its record count is the sender's.
- A read reports an absent record as `missing`, and goes on.

Rejected: naming records by their entry's index, which does not fit the key; and treating a hole as a damaged store, which could discard a majority.

**Remains.** A store that a7ea9ab has already mixed is not repaired. If its count was the higher one, a record was overwritten and left no hole.
`CHANGELOG.md` has the remedy. A transfer that is interrupted between a class's files and its part, and then completed from another leader's log,
can still mix two such numberings. That was not reproduced.

**Cost.** About 70 bytes for each audit record of a changed class, in each transfer. One more value of `action`.

**Tests.** `internal/floor/replica/audit_test.go`.

## A rollback set every store aside

**Symptom.** After SIGTERM during the conversion, 278ff43 took all three stores for damaged and started empty.

**Cause.** The conversion wrote keys of the new format under the old header.

**Fix.** Its first write sets the new version, followed by the version that the parts still have. Older programs refuse that store, and this one
converts it again.

**Cost.** A rollback needs the backup from the first write of the conversion on, not from its last.

**Test.** `TestInterruptedUpgradeStartsAgain`. It used to require the old header after an interruption, which was the bug.
