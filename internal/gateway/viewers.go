package gateway

import (
	"context"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

// FindClass returns the running class with name, and its current cores. It places a class that has none.
func (g *Gateway) FindClass(ctx context.Context, name string) (api.Class, error) {
	running, err := g.classes.findClass(ctx, name)
	if err == nil {
		running, err = g.waitForSuccessor(ctx, running)
	}
	if err != nil {
		return running, err
	}
	return g.ensurePlaced(ctx, running)
}

// NumberSession returns the number of a session that needs no ticket.
func (g *Gateway) NumberSession() uint64 { return g.SessionClock.takeSession(g.config.Self.ID) }

// ReadEventIndexes returns the index of the newest committed event of running, and of the newest with a final stamp.
func (g *Gateway) ReadEventIndexes(ctx context.Context, running api.Class) (index, finalIndex class.EventIndex, err error) {
	report, err := g.readLifecycle(ctx, running)
	return report.Index, report.FinalIndex, err
}
