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
	open     map[link.ConnID]*link.Identity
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
	g.queueCall(func(now timeline.Instant) {
		var clock timeline.Clock
		clock.Adjust(now, classTime.Sub(timeline.ClassTime(now)))
		g.lastConn++
		conn = g.lastConn
		if g.driver.visits.StartVisit(now, conn, &student, &clock) {
			g.open[conn] = &student
		}
	})
	return func(silence time.Duration) {
		g.queueCall(func(now timeline.Instant) { g.endVisit(now, conn, silence) })
	}
}

func (g *gatewayVisits) endVisit(now timeline.Instant, conn link.ConnID, silence time.Duration) {
	if student := g.open[conn]; student != nil {
		delete(g.open, conn)
		g.driver.visits.EndVisit(now, conn, student, now.Add(-silence))
	}
}

func (g *gatewayVisits) endVisits(ctx context.Context) (hasUnreported bool, err error) {
	return callDirectory(ctx, g.driver, func(now timeline.Instant, done func(bool, error)) {
		for conn := range g.open {
			g.endVisit(now, conn, 0)
		}
		done(g.driver.visits.FlushVisits(now), nil)
	})
}
