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

**Cost.** About 200 bytes in each person's renewal, once a minute. A notice can list cores with generation 0.

**Tests.** `TestReplacedCoreGivesItsTeacherTheNewCores`, `TestConnectedTeacherLearnsTheNewAddressOfACore`.

## All addresses in one distribution

**Found by** another independent, model-run test. After new core ports were distributed, joining teachers, new speakers and restarted relays reached no core until the cores
restarted. If the relays' ports changed too, the rolling restart left every connected client without a node, for good.

**Cause.** A node refused a reload with its own new address, so nothing listened where the others sent newcomers. Connected clients learned addresses only from
nodes, and moved to those that had yet to restart, which announced the old ones.

**Fix.**

- A reload binds the new `media_address`, over UDP and TCP, beside the old one (`udp.AliasPoller`). The node then adopts the file, and renews its clients. It refuses the reload if it cannot bind.
- `POST /v1/ticket-status` returns the addresses of the nodes that the client names. A gateway can have missed a reload, so the Go client and the page do not overwrite
  a known address: each dial tries both until a renewal lists the node.

With both, the original rolling restart left the class audible. With only the second, as after refused reloads, all clients returned, after up to 12 s of silence.

**Cost.** A node keeps its earlier addresses bound until it restarts. Until then, a packet at the new address costs a string concatenation and table look-ups, which were not measured.
After a stale gateway's answer, a Go client's dial of a moved node takes 0.5 s longer.

[Reported addresses](k23-reported-addresses.md) cover nodes that miss or refuse the reload. A client from `client.Connect` depends on the renewal unless it
[knows a gateway](k18-revoked-node.md) (`TestFaultClientOfConnectFollowsAllNodesToNewAddresses`).

**Tests.** `TestReloadedNodesServeAtTheirOldAndNewMediaAddresses`, `TestFaultStudentFollowsAllCoresAndRelaysToNewAddresses`, `TestDialsAlternateWithAGatewaysAddressUntilARenewal`, `web/test/new-addresses.test.ts`.

## A gateway's wrong addresses

**Found by** an independent, model-run test of the fix above. If a gateway listed unbound addresses, audio returned up to 9.9 s after a student's path did.

**Cause.** The first version alternated between dials, and each dial kept its one address until its timeout.

**Fix.** The page puts both addresses in one ICE session. The Go client sets `DialTarget.FallbackAddress`. A dial now keeps a socket for each address until either answers,
because a new socket at each switch would lose answers later than 0.5 s, and never reach the fallback to TCP. In the original test, audio now returns within 1 s.

**Tests.** `TestDialsAlternateWithAGatewaysAddressUntilARenewal`, `TestDialAcceptsALateAnswerFromEitherAddress`, `web/test/new-addresses.test.ts`.

Another independent, model-run test found that this fix left a client disconnected if another node had taken the preferred address. Every node answers a ticket's checks, so each dial
failed on that node's certificate. Go's transport now starts at the other address after an unfinished handshake, and the page changes its preference with each dial
(`TestRedialAvoidsAnAddressAtWhichAnotherNodeAnswered`, `web/test/alternate-addresses.test.ts`). In the original test, the page returns after 0.6 to 2.6 s, instead of 40 s or more.
