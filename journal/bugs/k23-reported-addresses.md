# Nodes gave out addresses at which nothing listened

**Found by** independent, model-run tests of [changed ports](stranded-teacher.md).

**How it showed.** If every core missed or refused the reload with its new address, joining teachers, new speakers and restarted relays reached no core.
If each machine's core and relay swapped ports, all refused the reload, and the last restart silenced connected viewers for 8 to 13 s.

**Cause.** Each node took its own copy of the cluster file for the truth. Only a running node knows where it listens.

**Fix.** Twice a second, each core and relay reports its addresses to up to three gateways. They pass the reports on to each other, and to each node
whose file differs. A report overrides the file only if the public address differs and the node has not bound the file's. So nothing changes while the files
agree, or if only a NAT's address has changed. A change of the overrides renews the clients, as a reload does. In the original test of swapped ports, the longest gap is now 32 ms.

| Hole in the first version | Fix |
|---|---|
| A relay that dialed before its first report kept the wrong address for 10 s | A change fails the unanswered dials |
| A viewer who failed over just after the renewal got none for a minute | For a minute after a change, a new connection is renewed after 2 s |

**Rejected.** Listing each node's previous address in joins and renewals: a restarted node knows none, and after a swap the wrong node answers there.

**Cost.** Up to six messages of about 200 bytes a second from each core and relay. Reports expire after 10 s, so without any gateway the cluster file applies.

**Tests.** `TestFaultTeacherJoinsBeforeTheCoresRestartAtNewAddresses`, `cmd/classroom/reported_addresses_test.go`, `TestViewerWhoFailsOverJustAfterAReloadIsRenewed`.

## A test with a margin of one second

`TestFaultStudentFollowsAllCoresAndRelaysToNewAddresses` allows 15 s. An unserved viewer first asked a gateway after 4 to 14 s, by its session's number.
With the latest phase forced, four runs under load took 13.7 to 14.1 s, so one stall of a second would have failed it. The first check now comes after 4 to 9 s.
That doubles the peak rate of first checks after an outage (`TestViewerWithTheLatestPhaseAsksAGatewayWithinTenSeconds`).
