# K351: A relay's death in an outage of floor control lost visits without a mark

**Found by** an independent, model-run check of clients' records against the promises.

**How it showed.** Three of five floor nodes were paused for 10 s. Two students joined meanwhile, and their relay was killed before the quorum returned.
One had 17 s for 25.5 s with `uncertain_seconds` 0, the other had no row, and `is_incomplete` was false.

**Cause.** `uncertain_seconds` covers only visits whose start was reported. The first 15 s after a node's last report are no gap, because a node with
a quorum reports a start within a second. Without a quorum, that premise is false. K105 was wrong to say that no row is missing.

**Fix, in part.** Time that a parent has seen and the node has not reported is a gap, if over 2 s of it lie in the 10 s before floor control's last recovery.
The rule only reads the stored state, and applies from disk format 9. The original script now gets a gap of 10 s.

**Cost.** The log has the end of a short outage and not its start. So a node that dies up to 8 s before the end of an outage of over 2 s marks the
report, even if it died with a quorum or had no new visit. A death without an outage marks nothing, as before.

**Still open.** Each case is an expected failure.

- A class stores only its last recovery, so a later outage of over 2 s removes the mark.
- A relay dies early in a long outage, over 8 s before its end. The outage itself is cleared once the cores have reported.
- A relay that only itself is cut off from floor control dies within 15 s of its last report. The log cannot tell that from an ordinary death.

The first two need a stored list of outages in class time, which changes the disk format. The third needs a parent to report that a child's audience has grown.
Neither was coded.

**Rejected, without code.** Marking every death that precedes any outage, or every death at all, would mark reports that are right. A gap that a core
reports when it loses a relay without a quorum could never clear, although a relay that was only cut off reports its visits later.

**Test.** `TestVisitThatDiesWithItsRelayIsMarked`. Its first form lacked the wall clock, without which the simulated log notices no outage.
