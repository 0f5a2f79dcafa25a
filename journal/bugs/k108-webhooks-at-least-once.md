# K108: webhooks stopped for 16 minutes, or were dropped after a day

**Found by** independent, model-run tests of the clients and of outside services, and a review of the manual's caveats.

**How it showed.** A firewall dropped one HTTP/2 connection, and every repetition used it until TCP gave up. By the code, a gateway that could not
reach the receiver kept the lease for good, and any event that failed for a day by that gateway's clock was skipped.

**Fix.** Each attempt has its own connection. A sender reports each failure to the directory, which gives the lease to the gateway whose last failure is
the earliest. No event is skipped or overtaken, whatever its age, and `status` fails while one is refused.

**Rejected.** A sender that only stays silent during its backoff: two isolated gateways then pass the lease to each other for minutes. A count of failures
in place of their order: after a long outage of the receiver, a restarted gateway that is isolated would keep the lease for as long.

**An undone fix.** At first, later events passed one that had failed for a day. But a receiver that was down for a weekend could then get a class's end before its start.
No sender can keep the order, deliver every event and also pass one that is always refused: that receiver answers like one that recovers just before the
second event's attempt. The order is a promise on which programs rely for their data, and a receiver can pass any event itself by answering 2xx. So later events wait.

**Cost.** A TLS handshake for each event. An event that the receiver always refuses blocks the later ones until it is repaired. Each gateway that gets no answer delays an event by 15 s,
so more than three of them exceed a minute. A failing receiver gets up to one attempt every 40 s from each gateway.

A class that was deleted before any gateway had read its start got no `class.started`, which was [K295](k295-deletion-before-the-start-event.md).

**Tests.** `internal/gateway/webhooks_test.go` runs real senders on the real directory, as in `TestRefusedEventIsNeverDroppedOrOvertaken` and `TestWebhooksKeepTheirOrderAfterADayOfRefusals`. `TestEachAttemptHasItsOwnConnection`.
