# K320: `status` failed if a gateway dialed another at an address of its own

**Found by** an independent, model-run test of d7a0a7c4, an attempt at [K111](k111-revocations-and-keys.md#the-attempt-with-a-signed-list-which-was-undone) that caused it. No release had the bug.

**How it showed.** One gateway's copy of the cluster file had another `control_address` for a second gateway, as the manual allows. `status` exited with 1,
and advised an export, which overwrites that address.

**Cause.** The gateway compared the addresses of its file with those of its signed list.

**Fix.** The attempt is undone, and the comparison with it.

**Test.** `TestStatusAcceptsAGatewaysOwnAddressForAnotherGateway`.
