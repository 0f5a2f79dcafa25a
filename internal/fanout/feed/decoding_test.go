package feed

import (
	"bytes"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/testpoints"
	"zuhra.academy/classroom/internal/timeline"
)

func drawStroke(state *class.State, page uint16) *class.Event {
	event := &class.Event{Index: state.Index + 1, Kind: class.EventBoard, Board: class.BoardOperation{
		Kind: class.BoardDraw, Page: page, StrokeID: uint64(state.Index), Points: testpoints.MakeIncompressible(20),
	}}
	state.Apply(event)
	return event
}

func createBoard(strokeCount int) *class.State {
	state := &class.State{}
	state.Apply(&class.Event{Index: 1, Kind: class.EventBan, User: "banned"})
	for index := range strokeCount {
		drawStroke(state, uint16(index%2))
	}
	return state
}

func TestLargeBoardsAreDecodedByJobs(t *testing.T) {
	const now = timeline.Instant(1e9)
	var clock timeline.Clock
	clock.Adjust(now, 0)
	for _, hasPages := range []bool{true, false} {
		var jobs []func()
		state, buffer := createBoard(2000), NewBuffer(&clock)
		buffer.RunJob = func(work func(), finish func(timeline.Instant)) { jobs = append(jobs, func() { work(); finish(now) }) }
		// The first snapshot's jobs finish after the second snapshot, which has another stroke.
		for range 2 {
			drawStroke(state, 0)
			snapshot := class.AppendStateHeader(nil, state)
			if hasPages {
				snapshot = class.AppendState(nil, state)
			}
			if err := buffer.SetSnapshot(snapshot); err != nil {
				t.Fatal(err)
			}
			for _, page := range []uint16{0, 1, class.ExclusionsPage} {
				if !hasPages {
					buffer.AddPage(now, &class.PageImage{Page: page, Index: state.Index, Data: state.AppendPage(nil, page)})
				}
			}
		}
		buffer.AddEvent(now, drawStroke(state, 1))
		if board := &buffer.events.state.Board; !board.IsPageMissing(0) || !board.IsPageMissing(1) {
			t.Errorf("hasPages %t: a page was decoded outside a job", hasPages)
		}
		for _, job := range jobs {
			job()
		}
		if !bytes.Equal(class.AppendState(nil, &buffer.events.state), class.AppendState(nil, state)) {
			t.Errorf("hasPages %t: the state differs after the jobs", hasPages)
		}
	}
}

// BenchmarkFullBoard measures how long a board at its limit keeps a node from its audio.
func BenchmarkFullBoard(b *testing.B) {
	state := createBoard(class.MaxBoardSize / 230)
	snapshot := class.AppendState(nil, state)
	for name, run := range map[string]JobRunner{"decode inline": nil, "decode by a job": func(func(), func(timeline.Instant)) {}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := (&Buffer{RunJob: run}).SetSnapshot(snapshot); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("encode half of it as one page", func(b *testing.B) {
		for b.Loop() {
			state.AppendPage(nil, 0)
		}
	})
}
