package rules

import (
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

func checkOrder(c *class, r *result) {
	for _, session := range c.Sessions {
		var applied client.EventIndex
		for position, event := range session.Events {
			if event.Snapshot != nil {
				r.expectTrue(event.Index >= applied,
					"%v got snapshot %d after index %d, at %v", sessionLabel{session}, event.Index, applied, event.At)
			} else {
				r.expectTrue(position > 0 && event.Index == applied+1 && event.Content == c.log[event.Index].Content,
					"%v applied %+v after index %d; the first observation is %+v",
					sessionLabel{session}, event, applied, c.log[event.Index])
			}
			applied = event.Index
		}
	}
}

func checkConvergence(c *class, r *result) {
	r.expectTrue(c.AuditIndex != 0, "no stroke was acknowledged after the faults")
	var expected *history.FinalState
	// The last session is the fresh joiner.
	for _, session := range slices.Backward(c.Sessions) {
		final := session.Final
		if final == nil {
			continue
		}
		if expected == nil {
			expected = final
		}
		r.expectTrue(final.Index >= c.AuditIndex && final.MissingPageCount == 0 && final.BoardDigest == expected.BoardDigest,
			"%v ended with %+v: expected index %d and board digest %d", sessionLabel{session}, final, c.AuditIndex, expected.BoardDigest)
	}
}
