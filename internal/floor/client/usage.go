package client

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// UpdateUsage adds each element of added to its class once, and then reads the total of the class id.
func (d *Directory) UpdateUsage(now timeline.Instant, added []directory.Usage, id class.ID, done func(directory.Usage, error)) {
	command := directory.Command{Operation: directory.OperationUsage, Usage: added, Route: link.ClassRoute{ID: id}}
	d.proposeCommand(now, command, func(_ timeline.Instant, result *directory.Result, err error) { done(result.Usage, err) })
}
