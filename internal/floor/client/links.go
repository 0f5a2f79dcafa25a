package client

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// MatchLink reads the classes with name that linkID has joined, oldest first. It first adds joinedID to them, unless that is 0.
func (d *Directory) MatchLink(now timeline.Instant, name string, linkID uint64, joinedID class.ID, done func([]class.ID, error)) {
	if len(name) > floor.MaxClassNameSize {
		done(nil, nil)
		return
	}
	command := floor.DirectoryCommand{Operation: floor.DirectoryMatchLink, Name: name, LinkID: linkID, Route: link.ClassRoute{ID: joinedID}}
	d.proposeCommand(now, command, func(_ timeline.Instant, result *floor.DirectoryResult, err error) {
		var ids []class.ID
		for index := range result.Records {
			ids = append(ids, result.Records[index].Route.ID)
		}
		done(ids, err)
	})
}
