# K108: webhooks stopped for 16 minutes, or were dropped after a day

**Found by** independent, model-run tests of the clients and of outside services, and a review of the manual's caveats.

**How it showed.** A firewall dropped one HTTP/2 connection, and every repetition used it until TCP gave up. By the code, a gateway that could not
reach the receiver kept the lease for good, and any event that failed for a day by that gateway's clock was skipped.

**Fix.** Each attempt has its own connection. A sender reports each failure to the directory, which gives the lease to the gateway whose last failure is
the earliest. An event that fails when the log's clock says that it is a day old joins a replicated queue. Later events pass it, the senders repeat it in turn
with the other deferred ones, and `status` fails until that queue is empty.

**Rejected.** A sender that only stays silent during its backoff: two isolated gateways then pass the lease to each other for minutes. A count of failures
in place of their order: after a long outage of the receiver, a restarted gateway that is isolated would keep the lease for as long.

**Cost.** A TLS handshake for each event. Events that are over a day late can arrive out of order (`TestWebhooksKeepTheirOrderAfterADayOfRefusals`, an expected failure). Each gateway that gets no answer delays an event by 15 s,
so more than three of them exceed a minute. A failing receiver gets up to one attempt every 40 s from each gateway.

**Remains, only read.** A class that starts, ends and is deleted before any gateway has read its start gets no `class.started`.

**Tests.** `internal/gateway/webhooks_test.go` runs real senders on the real directory. `TestEachAttemptHasItsOwnConnection`.
