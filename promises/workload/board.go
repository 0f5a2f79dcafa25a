package workload

import (
	"context"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// runBoard makes ten board operations a second, without waiting for their answers.
func (c *class) runBoard(ctx context.Context, random generator) {
	// Floor control refuses a draw on a page that has not been shown.
	for page := range uint16(history.AppendOnlyPageCount + 1) {
		c.teacher.Load().submitOperation(client.BoardOperation{Kind: client.BoardShowPage, Page: page})
	}
	c.startActor(ctx, "long-strokes", c.runLongStrokes)
	c.startActor(ctx, "insertions", c.runInsertions)
	for random.sleepBetween(ctx, 0, 200*time.Millisecond) {
		teacher, operation := c.teacher.Load(), c.generateOperation(random)
		c.actors.Go(func() { teacher.submitOperation(operation) })
	}
}

func (c *class) generateOperation(random generator) client.BoardOperation {
	const editablePage = history.AppendOnlyPageCount
	switch percentile := random.IntN(100); {
	case percentile < 3:
		return client.BoardOperation{Kind: client.BoardShowPage, Page: uint16(random.IntN(editablePage + 1))}
	case percentile < 7:
		return client.BoardOperation{Kind: client.BoardUndo, Page: editablePage}
	case percentile < 11:
		return client.BoardOperation{Kind: client.BoardErase, Page: editablePage, StrokeID: max(1, c.lastStrokeID.Load())}
	case percentile < 12:
		return client.BoardOperation{Kind: client.BoardClear, Page: editablePage}
	default:
		return c.generateStroke(random, uint16(random.IntN(editablePage+1)))
	}
}

func (c *class) generateStroke(random generator, page uint16) client.BoardOperation {
	points := generatePoints(random, 1+random.IntN(20))
	return client.BoardOperation{
		Kind: client.BoardDraw, Page: page, StrokeID: c.lastStrokeID.Add(1), Color: random.Uint32N(1 << 24), Width: 3, Points: points,
	}
}

func generatePoints(random generator, pointCount int) []client.Point {
	points := make([]client.Point, pointCount)
	for index := range points {
		points[index] = client.Point{X: uint16(random.Uint32()), Y: uint16(random.Uint32()), Pressure: uint8(random.Uint32())}
	}
	return points
}

func (s *session) submitOperation(operation client.BoardOperation) *history.Request {
	return s.submitDraw(operation, 0)
}

// submitDraw is submitOperation with a history.Request.StrokeDigest.
func (s *session) submitDraw(operation client.BoardOperation, strokeDigest uint32) *history.Request {
	request := &history.Request{
		Operation: history.UpdateBoard, Page: operation.Page, StrokeID: getDrawnStrokeID(operation), Digest: computeDigest(operation),
		StrokeDigest: strokeDigest, Kind: operation.Kind, IsInsertion: operation.IsInsertion,
	}
	return s.recordCall(request, func(ctx context.Context) (err error) {
		request.Index, err = s.UpdateBoard(ctx, operation)
		return err
	})
}

func getDrawnStrokeID(operation client.BoardOperation) uint64 {
	if operation.Kind != client.BoardDraw {
		return 0
	}
	return operation.StrokeID
}
