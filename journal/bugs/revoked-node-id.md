# A revoked gateway kept its control connections

**Found by** an independent, model-run test of the operator's tools. It deleted a gateway's entry and key, and added a replacement before one reload.
The revoked machine then ended a class, and the replacement never became ready.

**Cause.** Only the key files recorded the used IDs, so the replacement got the same one. An open control connection required only that its ID be listed.

**Fix.** A reload verifies the certificate of every open control connection. `last-node-id` in the secrets directory records the highest issued ID.

**Cost.** One more file. An older directory gets it with its next `classroom add`, which can still reuse the ID of a deleted key.

**Tests.** `TestConnectionEndsWhenItsNodeGetsAnotherCertificate`, `TestAddedNodeGetsNoIDWhoseKeyWasDeleted`.
