package workload

import (
	"context"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

const (
	// maxDrawPointCount is the limit of one draw. A longer stroke takes several.
	maxDrawPointCount = 180
	// maxInsertionCount is below the limit of a board.
	maxInsertionCount = 100
)

// runLongStrokes draws strokes of two to four full draws on the page that the audit reads from the replay.
func (c *class) runLongStrokes(ctx context.Context, random generator) {
	for random.sleepBetween(ctx, 2*time.Second, 6*time.Second) {
		teacher, stroke := c.teacher.Load(), c.generateStroke(random, history.ReplayedPage)
		stroke.Points = nil
		for range 2 + random.IntN(3) {
			draw := stroke
			draw.Points = generatePoints(random, maxDrawPointCount)
			stroke.Points = append(stroke.Points, draw.Points...)
			if teacher.submitDraw(draw, computeDigest(stroke)).Outcome != history.Accepted ||
				!random.sleepBetween(ctx, 500*time.Millisecond, time.Second) {
				break
			}
		}
	}
}

// runInsertions inserts pages behind history.InsertionPage, and deletes half of them.
func (c *class) runInsertions(ctx context.Context, random generator) {
	for number := uint16(0); number < maxInsertionCount && random.sleepBetween(ctx, 2*time.Second, 6*time.Second); number++ {
		page := history.AppendOnlyPageCount + 1 + number
		insertion := client.BoardOperation{Kind: client.BoardShowPage, Page: page, IsInsertion: true, AfterPage: history.InsertionPage}
		request := c.teacher.Load().submitOperation(insertion)
		// Nothing is sent between two sessions. A skipped index would become a blank page at the next insertion.
		for request.End == 0 && sleepFor(ctx, 100*time.Millisecond) {
			request = c.teacher.Load().submitOperation(insertion)
		}
		if request.Outcome != history.Accepted {
			continue
		}
		c.teacher.Load().submitOperation(c.generateStroke(random, page))
		// The deletion of the current page has no effect.
		turn := client.BoardOperation{Kind: client.BoardShowPage, Page: history.InsertionPage}
		if random.drawPercent(50) && c.teacher.Load().submitOperation(turn).Outcome == history.Accepted {
			c.teacher.Load().submitOperation(client.BoardOperation{Kind: client.BoardDeletePage, Page: page})
		}
	}
}
