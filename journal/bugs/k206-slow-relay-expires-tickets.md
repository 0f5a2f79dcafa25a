# K206: a relay with a slow clock renewed tickets with expired ones

**Found by** an independent, model-run test of the core. With a relay 13 hours slow, an invited student reached no core.

**Cause.** The relay dated each renewed ticket by its own clock, and a client dials only with its newest ticket.

**Fix.** Nodes issue and check every ticket by [floor control's time](k205-fast-gateway-dismisses.md).

**Test.** `TestNodeWithAWrongClockIssuesAndChecksTicketsByTheAgreedTime`.
