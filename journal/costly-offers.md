# One student's SDP offers silenced another class's WHIP teacher

**Found by** an independent, model-run test of the connectors. Each offer of 64 KB took 13 s of CPU time.

**Cause.** pion compares each wildcard `rtcp-fb` with all others, for every codec. Only bytes and sections were limited.

**Fix.** An offer's attributes, their size and the kinds of feedback are limited too. Of seven shapes of offer that were timed, long `fmtp` lines were the slowest, at 51 ms.

**Cost.** A larger offer gets 400.

**Test.** `TestCostlyOfferIsRefusedBeforeItIsAnswered`.
