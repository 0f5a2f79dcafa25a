package check

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
)

func TestCommittedEventsVerifyASnapshotFromBeforeTheFirstJoin(t *testing.T) {
	slide := class.BoardOperation{Kind: class.BoardSetSlide, Page: 1, Slide: class.Slide{ID: 1, Width: 16, Height: 9}}
	events := []class.Event{
		{Index: 1, Stamp: 1, Kind: class.EventBoard, Board: slide},
		{Index: 2, Stamp: 1, Kind: class.EventBoard, Board: class.BoardOperation{Kind: class.BoardShowPage, Page: 1}},
	}
	for name, test := range map[string]struct {
		committed      []class.Event
		currentPage    uint16
		expectsFailure bool
	}{
		"right snapshot":          {committed: events, currentPage: 1},
		"wrong snapshot":          {committed: events, currentPage: 0, expectsFailure: true},
		"events that nobody read": {currentPage: 1, expectsFailure: true},
	} {
		var state class.State
		for index := range events {
			state.Apply(&events[index])
		}
		state.Board.CurrentPage = test.currentPage
		r := newFailoverRecorder()
		r.ApplySnapshot(getInstant(1), class.AppendState(nil, &state))
		r.config.Class.AddCommittedEvents(test.committed)
		a := audit{classData: &r.config.Class.data, measures: new([metricCount]Measure)}
		a.auditReplay()
		if measure := &a.measures[metricSnapshots]; measure.Total == 0 || (measure.Failed > 0) != test.expectsFailure {
			t.Errorf("%s: %d of %d snapshots fail, expected a failure: %v", name, measure.Failed, measure.Total, test.expectsFailure)
		}
	}
}
