package rules

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// class is the history of one class with the indexes that the rules share. Rules only read it.
type class struct {
	*history.Class
	faults   []fault
	webhooks *history.Webhooks
	// log holds the earliest observation of each event. It lacks an event that every client skipped by a snapshot.
	log       map[client.EventIndex]*history.Event
	lastIndex client.EventIndex
	// stages holds the stage after each index at which it is known, by the checker's own model.
	stages map[client.EventIndex]history.Stage
	// teacherChanges holds the intervals in which the class may lack a teacher who holds the epoch.
	teacherChanges intervals
}

func newClass(record *history.History, recorded *history.Class) *class {
	c := &class{Class: recorded, faults: convertFaults(record), log: map[client.EventIndex]*history.Event{}}
	slices.SortStableFunc(c.Requests, func(a, b history.Request) int { return cmp.Compare(a.Start, b.Start) })
	c.stages, c.webhooks = map[client.EventIndex]history.Stage{}, record.Webhooks
	for _, event := range c.iterateEvents() {
		c.lastIndex = max(c.lastIndex, event.Index)
		if event.Snapshot != nil {
			c.stages[event.Index] = *event.Snapshot
		} else if first := c.log[event.Index]; first == nil || event.At < first.At {
			c.log[event.Index] = event
		}
	}
	// The model overwrites every snapshot that does not follow a gap in the log.
	c.stages[0] = history.Stage{}
	for event := range c.iterateLog() {
		if stage, isKnown := c.stages[event.Index-1]; isKnown {
			c.stages[event.Index], _ = applyToStage(stage, event)
		}
	}
	c.teacherChanges = c.findTeacherChanges()
	return c
}

// iterateLog yields the events with one of kinds, or all events, in order of index.
func (c *class) iterateLog(kinds ...client.EventKind) iter.Seq[*history.Event] {
	return func(yield func(*history.Event) bool) {
		for index := range c.lastIndex {
			if event := c.log[index+1]; event != nil && (len(kinds) == 0 || slices.Contains(kinds, event.Kind)) && !yield(event) {
				return
			}
		}
	}
}

// iterateEvents yields every event and snapshot of every session.
func (c *class) iterateEvents() iter.Seq2[*history.Session, *history.Event] {
	return func(yield func(*history.Session, *history.Event) bool) {
		for _, session := range c.Sessions {
			for index := range session.Events {
				if !yield(session, &session.Events[index]) {
					return
				}
			}
		}
	}
}

// iterateFrames yields every played frame with a valid payload, and its listener.
func (c *class) iterateFrames() iter.Seq2[*history.Session, *history.Frame] {
	return func(yield func(*history.Session, *history.Frame) bool) {
		for _, session := range c.Sessions {
			for index := range session.Frames {
				if frame := &session.Frames[index]; !frame.IsCorrupt && !yield(session, frame) {
					return
				}
			}
		}
	}
}

// selectRequests returns the requests with one of operations, in order of their start.
func (c *class) selectRequests(operations ...history.Operation) (requests []*history.Request) {
	for index := range c.Requests {
		if slices.Contains(operations, c.Requests[index].Operation) {
			requests = append(requests, &c.Requests[index])
		}
	}
	return requests
}

// selectEffective returns the requests with one of operations that concern user or everyone, and were not refused.
func (c *class) selectEffective(user client.UserID, operations ...history.Operation) []*history.Request {
	return slices.DeleteFunc(c.selectRequests(operations...), func(request *history.Request) bool {
		return request.User != user && request.User != "" || request.Outcome == history.Refused
	})
}

// sessionLabel formats a session only when a failure is described.
type sessionLabel struct{ *history.Session }

func (s sessionLabel) String() string {
	if s.IsLossy {
		return fmt.Sprintf("session %d (%s, lossy)", s.ID, s.User)
	}
	return fmt.Sprintf("session %d (%s)", s.ID, s.User)
}
