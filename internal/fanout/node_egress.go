package fanout

import (
	"slices"

	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
)

// nodeEgress applies a congestion.NodeEgress to the children of a Server that are nodes in other processes.
type nodeEgress struct {
	control  congestion.NodeEgress
	children []*Subscriber
	// links is the memory of advance.
	links []congestion.NodeLink
}

func (e *nodeEgress) addChild(now timeline.Instant, child *Subscriber) {
	e.children = append(e.children, child)
	e.control.AddLink(now, &child.Session.Path)
}

func (e *nodeEgress) removeChild(child *Subscriber) {
	e.children = slices.DeleteFunc(e.children, func(other *Subscriber) bool { return other == child })
}

func (e *nodeEgress) advance(now timeline.Instant) {
	if !e.control.IsDue(now) {
		return
	}
	for _, child := range e.children {
		e.links = append(e.links, congestion.NodeLink{
			Path: &child.Session.Path, HasVideo: child.Feed.IsActive() && child.Subscription.Video != 0,
			LacksParity: child.Session.TakeParityRefusal(),
		})
	}
	e.control.FinishPeriod(now, e.links)
	e.links = slices.Delete(e.links, 0, len(e.links))
}
