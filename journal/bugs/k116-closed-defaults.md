# K116: four defaults were open

**Found by** an independent, model-run review of the documents' caveats.

| Default | Fix | Test |
|---|---|---|
| Any site could frame the page | `frame-ancestors` is always sent, with `'self'` and `allowed_origins` | `TestOnlyAllowedOriginsCanFrameThePage`, `web/test/embedding.test.ts` |
| The cloud-init example bound the debug port to `0.0.0.0` | It stays on loopback | `TestNoExampleBindsTheDebugPortToEveryAddress` |
| Only clients applied `max_video_layer` | The ticket has the limit, and every node masks the subscription with it. The ticket had no free byte, so the limit takes three unused bits of the role | `TestTicketCarriesTheClassesVideoLimit`, `TestRelayEnforcesTheTicketsVideoLimit` |
| Requests without a valid token had no limit | An address, or an IPv6 /64, gets 100 prompt refusals and then 10 a second. Each further one holds its connection or stream for 1 s | `TestRequestsWithoutAValidTokenArePacedByTheirSource` |

Refusing such an address before its token is verified was rejected. A school's NAT or the academy's proxy is one address, so one bad client would lock out the rest.
The limit thus bounds the work for each connection, and not the number of connections.

**Cost.** A site that embeds the page must be in `allowed_origins`. Tickets from before the upgrade have no video limit.
