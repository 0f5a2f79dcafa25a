package node

import (
	"context"
	"time"

	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// gatewayVisits implements bridge.VisitRecorder on the goroutine of a directoryDriver.
type gatewayVisits struct {
	ctx      context.Context
	driver   *directoryDriver
	lastConn link.ConnID
}

// discardingSink is the sink of a floor client that only records visits, and so watches no class.
type discardingSink struct{ floorclient.Sink }

func (discardingSink) HandleAnswer(timeline.Instant, link.ConnID, *class.Answer) {}

func (g *gatewayVisits) queueCall(call func(now timeline.Instant)) {
	select {
	case g.driver.calls <- call:
	case <-g.ctx.Done():
	}
}

func (g *gatewayVisits) StartVisit(student link.Identity, classTime timeline.ClassTime) func(time.Duration) {
	var conn link.ConnID
	var isRecorded bool
	g.queueCall(func(now timeline.Instant) {
		var clock timeline.Clock
		clock.Adjust(now, classTime.Sub(timeline.ClassTime(now)))
		g.lastConn++
		conn = g.lastConn
		isRecorded = g.driver.visits.StartVisit(now, conn, &student, &clock)
	})
	return func(silence time.Duration) {
		g.queueCall(func(now timeline.Instant) {
			if isRecorded {
				g.driver.visits.EndVisit(now, conn, &student, now.Add(-silence))
			}
		})
	}
}
