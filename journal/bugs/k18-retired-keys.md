# K18, in part: a retired or withdrawn key kept admitting people

Found by independent, model-run tests of the operator's tools and of the code against its libraries' source.

**A repeated `key use`** swapped the two keys back, so `retire` deleted the new one. Nothing recorded which was newer. The second key now has the PEM
header `Rotation: next` or `previous`. A repeated `use` changes nothing. `retire` before `use` had the same effect, and is refused. The key in use has
no header, because a sign-in's library may read it. A file with two keys of an earlier release has none either, so finish that rotation first.

**A gateway that missed the reload** accepted the retired key while `status` succeeded. `status` now compares the gateways' token keys, and
`tokens`, `floor` and `retention_days` of the cluster file.

**A dropped HTTP/2 connection** stopped the JWK Set's refresh, because a timeout resets only the stream. Each fetch now has its own connection.
Pings would detect the loss only later, and need a transport and two timeouts of their own.

**A student who joined during `key use`** kept the old ticket for a minute, and was locked out by `retire`. A node now renews a ticket of another key
than its own 2 s after the connection becomes active (`TestTicketOfAnotherKeyIsRenewedWithinThreeSeconds`).

`key retire token` does not end the tokens of `POST /v1/tokens`, which derive from the ticket key. The manual was ambiguous, and now says so.

**Cost.** One TLS handshake for each fetch: one a minute, and at most one a second. An added key can no longer be discarded with `retire`.

**Tests.** `TestTokenKeyRotationKeepsTheKeysOfOtherSigners`, `TestDigestsCoverWhatAdmitsPeopleOrDeletesData`, `TestEachFetchHasItsOwnConnection`.

## A restarted gateway forgot the retired keys

An independent, model-run test of the ticket check restarted a gateway between two rotations and withheld the second. From the retired key of the join's
ticket, that gateway concluded that the newest ticket's unknown key was retired too, and ended the session. Any other restarted gateway had no answer, so a
client of a retired key waited.

**Cause.** An unknown key can be older or newer than a gateway's own, and only the gateway's memory told which.

**Fix.** A gateway refuses a ticket only with evidence about that ticket's key. `key retire ticket` records the key's one-byte ID in the PEM header `Retired` of
`ticket.key`, which keeps the last 128. `key add` draws keys until one has the next ID, so a new key is in no stale gateway's list. The join's ticket counts only if the newest has its key.

**Rejected.** A generation in the ticket does not fit in an ICE username. With random IDs, one new key in 256 would match each listed one.

**Cost.** One optional header, and 256 key derivations on average for `key add`. Keys that an earlier release has retired are not listed.

**Tests.** `TestGatewayThatRestartedBetweenTwoRotationsEndsNoValidSession`, `TestKeyFileTellsRetiredTicketKeysFromNewerOnes`,
`TestFaultRestartedGatewayEndsARenewedSessionOfARetiredKey`.
