package rules

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

func checkStrokes(c *class, r *result) {
	eventCounts := map[uint64]int{}
	for event := range c.iterateLog(client.EventBoard) {
		eventCounts[event.StrokeID]++
	}
	// The draws of one stroke are sequential, and end with the first that is not acknowledged.
	// finalDigests has what each stroke may be on the final board: its acknowledged draws, with or without an unknown one.
	drawCounts, finalDigests, isIndexUsed := map[uint64]int{}, map[uint64][]uint32{}, map[client.EventIndex]bool{}
	for _, request := range c.selectRequests(history.UpdateBoard) {
		if request.Outcome != history.Refused {
			if request.Outcome == history.Accepted {
				finalDigests[request.StrokeID] = nil
			}
			drawCounts[request.StrokeID]++
			finalDigests[request.StrokeID] = append(finalDigests[request.StrokeID], cmp.Or(request.StrokeDigest, request.Digest))
		}
		if request.Outcome != history.Accepted {
			continue
		}
		event, after := c.log[request.Index], c.findBounds(request).after
		r.expectTrue((event == nil || event.Digest == request.Digest) && request.Index > after && !isIndexUsed[request.Index],
			"%+v started after index %d was committed, and its event is %+v", request, after, event)
		isIndexUsed[request.Index] = true
		if request.StrokeID != 0 && request.Page < history.AppendOnlyPageCount {
			_, isOnBoard := c.AuditStrokes[request.StrokeID]
			r.expectTrue(isOnBoard, "the final board lacks %+v", request)
		}
	}
	for id, count := range eventCounts {
		r.expectTrue(id == 0 || count <= drawCounts[id],
			"stroke %d has %d events, and %d draws that were not refused", id, count, drawCounts[id])
	}
	for id, digest := range c.AuditStrokes {
		r.expectTrue(slices.Contains(finalDigests[id], digest),
			"the final board has stroke %d with digest %d: expected one of %d", id, digest, finalDigests[id])
	}
}
