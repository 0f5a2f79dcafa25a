# One student's SDP offers silenced another class's WHIP teacher

**Found by** an independent, model-run test of the connectors. Each offer of 64 KB took 13 s of CPU time.

**Cause.** pion compares each wildcard `rtcp-fb` with all others, for every codec. Only bytes and sections were limited.

**Fix.** An offer's attributes, their size and the kinds of feedback are limited too. Of seven shapes of offer that were timed, long `fmtp` lines were the slowest, at 51 ms.

A test of that fix found another shape, of 0.6 s: pion splits each wildcard feedback into words for every codec. A feedback now has at most 64 bytes, and a wildcard
counts once for each codec. Further shapes may exist, so offers are also answered on at most half of the cores at a time.

**Cost.** A larger offer gets 400, and one that waits 10 s for its turn gets 503.

**Test.** `TestCostlyOfferIsRefusedBeforeItIsAnswered`.
