# Planned changes of the cores left the teacher without any

**Found by** an independent, model-run test of the operator's tools. In both cases the class stayed silent, without any fault or error.

| How it showed | Cause | Fix |
|---|---|---|
| New machines were added, and the old relays and cores drained | A replaced core closed the class without naming its successors, and teachers got no new relays | The core sends the new cores, and drains that class for up to 3 s. Teachers' renewals list relays |
| The cores' ports were changed, one after the other | Clients got a core's address only with a replacement | Every renewal has the cores' addresses, and a relay gives them to a teacher who searches |

**Rejected.** Sending a searching teacher the addresses only after a reload: a further test showed that a restarted relay has new ones too. A new join: the token may have expired, and it could take the class from a later session.

If one distribution changes every core's port, the cores refuse that reload while the relays adopt it. On real processes the rolling restart then
silenced a student twice for 8 to 10 s, and a speaker was released. Renewing a speaker who returns to a relay did not prevent that by itself, because a dial in progress
kept the old address for 10 s. A new address now also restarts an unanswered dial
(`TestRelayRenewsASpeakerWhoHasLostEveryCoreAfterAReload`, `TestNewAddressOfACoreRestartsItsDial`).

Students still lost 8 s, because relays dialed the new address of a core that had yet to restart. For an hour after a reload, a node's unanswered dial now alternates
with the previous address (`TestRelayReachesCoresThatHaveYetToRestartAtTheirNewAddresses`). After a reload, a relay also renews a speaker's idle connection.

**Open.** Another independent, model-run test showed two remainders, which `cmd/classroom/new_addresses_test.go` expects to fail. Joiners and restarted nodes know only the new
address. And if the relays' addresses change too, clients stay with nodes that have refused the reload, and learn none. No fix was tried. Addresses from
`POST /v1/ticket-status` would let a gateway that has missed a reload overwrite correct ones. A node that listened on both addresses from the reload on would fix both.

**Cost.** About 200 bytes in each person's renewal, once a minute. A notice can list cores with generation 0.

**Tests.** `TestReplacedCoreGivesItsTeacherTheNewCores`, `TestConnectedTeacherLearnsTheNewAddressOfACore`.
