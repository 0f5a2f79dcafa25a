# A refused promotion took effect, and another was not refused

**Found by** an independent, model-run record of clients under faults. [The design](../decisions/floor-request-order.md) had admitted the first as an
assumption.

**How it showed.** A datagram that was delayed by 33 s invited a student after `NoQuorum`. And with 50 unanswered reads, an invitation got
no answer, and took effect with the quorum's return.

**Cause.** A node forgot its own refusals after 30 s. And repetitions of the oldest requests used the outbox's whole budget, so later ones
were never sent.

**Fix.** Each connection remembers the transmissions of its last 1,024 sequences, and a duplicate never starts a proposal. A duplicate can
arrive only on its original's connection, so that needs no timer. First transmissions have a share of the budget that repetitions cannot
use, and a promotion's ignores the budget.

**Cost.** 8 bytes for each remembered request. Without answers, a client sends up to 80 KB more, once.

**Tests.** `TestLateDuplicateOfARefusedPromotionHasNoEffect`, `TestPromotionIsRefusedHoweverManyRequestsWait`.
