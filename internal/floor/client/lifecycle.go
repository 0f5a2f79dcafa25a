package client

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// ReadLifecycle reads a class's lifecycle. It includes every change that was acknowledged before the call.
func (d *Directory) ReadLifecycle(now timeline.Instant, route link.ClassRoute, done func(floor.LifecycleReport, error)) {
	d.readLifecycle(now, route, func(_ timeline.Instant, result *floor.Result, err error) { done(result.Lifecycle, err) })
}

func (d *Directory) readLifecycle(now timeline.Instant, route link.ClassRoute, done func(timeline.Instant, *floor.Result, error)) {
	d.submitRequest(now, route, floor.Actor{}, class.Request{Kind: class.RequestReadLifecycle}, done)
}
