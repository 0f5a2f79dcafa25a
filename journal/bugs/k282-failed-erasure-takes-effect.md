# K282: A restore carried out an erasure that had failed

**Found by** an independent, model-run review of [K264](k264-removals-not-repeated.md)'s fix, and reproduced with a gateway and a mock of floor control.

**How it showed.** `recording erase` failed, and the voice stayed. At the next restore, the gateways removed it from every recorder. An erasure that a future lesson had refused was kept in the same way.

**Cause.** The gateway wrote its entry before the commit, and never removed it.

**Fix.** An entry for a recording's settings follows the commit, and is derived from the committed record. A crash between the two fails the request, whose repetition writes the entry.
A future lesson's entry follows the accepted preparation of [K281](k281-repetition-erases-later-data.md).

**What stays.** The entry for a shard still precedes the last commit, because no repeated request would find the student after it. If that commit times out, the class is reported as pending, and a restore can complete the erasure.
That breaks no promise: pending is no refusal, the operator has asked for the erasure and is told to repeat it, and its cutoff spares later data.

**Test.** `TestRestoreCarriesOutNoErasureThatHasFailed`.
