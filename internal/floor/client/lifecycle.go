package client

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// ReadLifecycle reads a class's lifecycle. It includes every change that was acknowledged before the call.
// If the class needs a core, its cores are asked to host it.
func (d *Directory) ReadLifecycle(now timeline.Instant, route link.ClassRoute, done func(floor.LifecycleReport, error)) {
	d.readLifecycle(now, route, func(_ timeline.Instant, result *floor.Result, err error) {
		if result.Lifecycle.NeedsCore {
			d.requestHosting(route)
		}
		report := result.Lifecycle
		report.IsDeleted = result.IsDeleted
		done(report, err)
	})
}

func (d *Directory) readLifecycle(now timeline.Instant, route link.ClassRoute, done func(timeline.Instant, *floor.Result, error)) {
	d.submitRequest(now, route, floor.Actor{}, class.Request{Kind: class.RequestReadLifecycle}, done)
}

// requestHosting makes the cores of route host its class, which they otherwise do only while somebody is connected.
func (d *Directory) requestHosting(route link.ClassRoute) {
	tracker := d.trackers[route.Shard]
	for _, core := range route.Cores.GetNodes() {
		tracker.mesh.Send(link.Address{Node: core}, floor.EncodeMessage(floor.MessageHostRequest, tracker.group, &route))
	}
}

// DecodeHostRequest reports whether data is a floor.MessageHostRequest, and returns its route.
func DecodeHostRequest(data []byte) (link.ClassRoute, bool) {
	message, err := floor.ParseMessage(data)
	if err != nil || message.Kind != floor.MessageHostRequest {
		return link.ClassRoute{}, false
	}
	var route link.ClassRoute
	err = floor.DecodeBody(message.Body, &route)
	return route, err == nil
}
