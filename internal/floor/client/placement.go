package client

import (
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// PlaceClass gives the class with name and route.ID the cores and the start of route, unless it is placed already. done gets the
// newest record in either case.
func (d *Directory) PlaceClass(now timeline.Instant, name string, route link.ClassRoute, done func(directory.ClassRecord, error)) {
	d.proposeForClass(now, directory.Command{Operation: directory.OperationPlace, Name: name, Route: route}, omitTime(done))
}
