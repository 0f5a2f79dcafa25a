package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/promises/history"
)

type showCommand struct {
	History string        `arg:"" type:"existingfile" help:"Path of the history file."`
	Class   uint          `arg:"" help:"Index of the class, which is the last number in its name."`
	Session uint          `arg:"" help:"ID of the session."`
	From    time.Duration `help:"Start of the interval to print."`
	To      time.Duration `default:"24h" help:"End of the interval to print."`
}

// Run prints the session's callbacks, and the joins and requests of its whole class, in order of time.
func (c *showCommand) Run() error {
	record, err := history.ReadFile(c.History)
	if err != nil {
		return err
	}
	if c.Class >= uint(len(record.Classes)) || c.Session >= uint(len(record.Classes[c.Class].Sessions)) {
		return fmt.Errorf("%s has no session %d in class %d", c.History, c.Session, c.Class)
	}
	var lines []string
	addLine := func(at history.Time, format string, arguments ...any) {
		if at >= c.From && at <= c.To {
			lines = append(lines, fmt.Sprintf("%12.6f ", at.Seconds())+fmt.Sprintf(format, arguments...))
		}
	}
	class := record.Classes[c.Class]
	for _, session := range class.Sessions {
		addLine(session.Joined, "join of session %d: user %s, number %d", session.ID, session.User, session.Number)
		addLine(session.Ended, "end of session %d: user %s, dismissal %d", session.ID, session.User, session.Dismissal)
	}
	for _, request := range class.Requests {
		addLine(request.Start, "request %+v", request)
	}
	session := class.Sessions[c.Session]
	for _, event := range session.Events {
		addLine(event.At, "event %+v", event)
	}
	for _, frame := range session.Frames {
		addLine(frame.At, "frame %+v", frame)
	}
	for _, mutes := range session.Mutes {
		addLine(mutes.At, "mutes %+v", mutes)
	}
	for _, status := range session.Statuses {
		addLine(status.At, "status %+v", status)
	}
	slices.Sort(lines)
	fmt.Printf("origin %v\n%s\n", record.Origin.UTC(), strings.Join(lines, "\n"))
	return nil
}
