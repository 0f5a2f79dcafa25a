package rules

import (
	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

func checkStrokes(c *class, r *result) {
	eventCounts := map[uint64]int{}
	for event := range c.iterateLog(client.EventBoard) {
		eventCounts[event.StrokeID]++
	}
	submitted, isIndexUsed := map[uint64]uint32{}, map[client.EventIndex]bool{}
	for _, request := range c.selectRequests(history.UpdateBoard) {
		if request.Outcome != history.Refused {
			submitted[request.StrokeID] = request.Digest
		}
		if request.Outcome != history.Accepted {
			continue
		}
		event, after := c.log[request.Index], c.findBounds(request).after
		r.expectTrue((event == nil || event.Digest == request.Digest) && request.Index > after && !isIndexUsed[request.Index],
			"%+v started after index %d was committed, and its event is %+v", request, after, event)
		isIndexUsed[request.Index] = true
		if request.StrokeID != 0 && request.Page < history.AppendOnlyPageCount {
			r.expectTrue(c.AuditStrokes[request.StrokeID] == request.Digest,
				"%+v has digest %d on the final board", request, c.AuditStrokes[request.StrokeID])
		}
	}
	for id, count := range eventCounts {
		_, isSubmitted := submitted[id]
		r.expectTrue(id == 0 || isSubmitted && count == 1, "stroke %d has %d events; submitted and not refused: %v", id, count, isSubmitted)
	}
	for id, digest := range c.AuditStrokes {
		r.expectTrue(submitted[id] == digest, "the final board has stroke %d with digest %d: expected %d", id, digest, submitted[id])
	}
}
