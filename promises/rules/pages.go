package rules

import (
	"cmp"
	"maps"
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// checkPages relies on one caller, who inserts each page directly behind history.InsertionPage, with a growing index.
func checkPages(c *class, r *result) {
	insertions, deletions := map[uint16]history.Outcome{}, map[uint16]history.Outcome{}
	for _, request := range c.selectRequests(history.UpdateBoard) {
		if request.IsInsertion {
			insertions[request.Page] = request.Outcome
		} else if request.Kind == client.BoardDeletePage {
			deletions[request.Page] = request.Outcome
		}
	}
	for page, insertion := range insertions {
		deletion, isListed := cmp.Or(deletions[page], history.Refused), slices.Contains(c.AuditPages, page)
		mayExist, mayLack := insertion != history.Refused && deletion != history.Accepted,
			insertion != history.Accepted || deletion != history.Refused
		r.expectTrue(isListed && mayExist || !isListed && mayLack,
			"the insertion of page %d is %s and its deletion %s, and the final board has the pages %v",
			page, insertion, deletion, c.AuditPages)
	}
	// An insertion with an unknown outcome can commit after a later one.
	order := slices.DeleteFunc(slices.Clone(c.AuditPages), func(page uint16) bool { return insertions[page] == history.Unknown })
	var expected []uint16
	for page := range uint16(history.AppendOnlyPageCount + 1) {
		expected = append(expected, page)
	}
	for _, page := range slices.Sorted(maps.Keys(insertions)) {
		if slices.Contains(order, page) {
			expected = slices.Insert(expected, history.InsertionPage+1, page)
		}
	}
	r.expectTrue(slices.Equal(order, expected), "the final board has the pages %v: expected %v", order, expected)
}

func checkReplayedBoard(c *class, r *result) {
	if c.Recording == nil {
		return
	}
	for _, request := range c.selectRequests(history.UpdateBoard) {
		if id := request.StrokeID; id != 0 {
			var expected uint32
			if request.Page == history.ReplayedPage {
				expected = c.AuditStrokes[id]
			}
			r.expectTrue(c.Recording.FinalStrokes[id] == expected,
				"the replay's last page has stroke %d with the digest %d: expected %d", id, c.Recording.FinalStrokes[id], expected)
		}
	}
}
