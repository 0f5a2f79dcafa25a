package floor

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

func TestWaitingStudentsGetNoWritingThatFormat8HasPrepared(t *testing.T) {
	s, draw := newTestShard(t), newBoardRequest(class.BoardDraw, 1)
	s.requireAnswer(core, class.Request{Kind: class.RequestSchedule}, 0)
	draw.Sequence = 1
	batch := Batch{Commands: []Command{NewCommand(&teacher, &draw)}}
	entry := AppendConditions(EncodeBody(&batch), Conditions{RuleVersion: replicated.RulesOfFormat8})
	s.lastIndex++
	if err := s.Apply(s.lastIndex, link.Address{Node: 20}, entry, &recordedOutput{}); err != nil {
		t.Fatal(err)
	}
	head := s.classes[testRoute.ID].head
	if !head.Lifecycle.NeedsStart || head.Board.GetSize() == 0 {
		t.Fatalf("lifecycle %+v with a board of %d bytes, expected a stroke before the start", head.Lifecycle, head.Board.GetSize())
	}
	s.reportStamp(11, head.Index, 100, true)

	// Cores and relays pass this snapshot to every student.
	readSnapshot := func() class.State {
		return replicated.RequireDecoded(class.DecodeState(s.PrepareSnapshot(testRoute.ID).Encode()))
	}
	watched := readSnapshot()
	if size := watched.Board.GetSize(); size > 0 {
		t.Errorf("the snapshot before the start has %d bytes of strokes", size)
	}

	s.takeOver(teacher)
	s.requireAnswer(core, class.Request{Kind: class.RequestStart}, 0)
	for _, event := range s.ReadUpdate(testRoute.ID, watched.Index+1).Events {
		watched.Apply(&event.Event)
	}
	started := readSnapshot()
	if started.Board.GetSize() > 0 || !slices.Equal(class.AppendState(nil, &started), class.AppendState(nil, &watched)) {
		t.Errorf("the snapshot after the start has %d bytes of strokes, or differs from a watcher's state", started.Board.GetSize())
	}
	prepared := replicated.RequireDecoded(class.DecodeState(s.readFile(PreparedBoardFile)))
	if strokes := slices.Collect(prepared.Board.GetStrokes(1)); len(strokes) != 1 {
		t.Errorf("PreparedBoardFile has %d strokes, expected 1", len(strokes))
	}
}
