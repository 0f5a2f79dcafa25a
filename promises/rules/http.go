package rules

import (
	"slices"

	"zuhra.academy/classroom/promises/history"
)

func checkHTTPWrites(c *class, r *result) {
	for _, log := range append([]*history.HTTPLog{&c.PreparedQuizzes}, c.HTTPLogs...) {
		checkUpdates(log, r)
		indexes := map[history.AuditRecord][]int{}
		for index, record := range log.Audit {
			indexes[record] = append(indexes[record], index)
		}
		// nextIndex is the record of the next acknowledged write.
		nextIndex := len(log.Audit)
		for _, write := range slices.Backward(log.Writes) {
			found := indexes[write.AuditRecord]
			isOnceInOrder := len(found) == 1 && found[0] < nextIndex
			r.expectTrue(isOnceInOrder && write.Outcome != history.Refused || len(found) == 0 && write.Outcome != history.Accepted,
				"%s: %+v has the audit records %v, and the next acknowledged write has record %d", log.ClassName, write, found, nextIndex)
			if isOnceInOrder && write.Outcome == history.Accepted {
				nextIndex = found[0]
			}
		}
	}
}

// checkUpdates requires the title of the last acknowledged update, or of a later one with an unknown outcome.
func checkUpdates(log *history.HTTPLog, r *result) {
	if len(log.Updates) == 0 {
		return
	}
	titles := []string{""}
	for _, update := range log.Updates {
		switch update.Outcome {
		case history.Accepted:
			titles = []string{update.Action}
		case history.Unknown:
			titles = append(titles, update.Action)
		case history.Refused:
		}
	}
	r.expectTrue(slices.Contains(titles, log.FinalTitle), "%s has the title %q after %+v", log.ClassName, log.FinalTitle, log.Updates)
}
