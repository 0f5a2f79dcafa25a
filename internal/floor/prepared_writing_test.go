package floor

import (
	"fmt"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/harness/knownbug"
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
	snapshot := replicated.RequireDecoded(class.DecodeState(s.PrepareSnapshot(testRoute.ID).Encode()))
	var err error
	if strokes := slices.Collect(snapshot.Board.GetStrokes(1)); len(strokes) > 0 {
		err = fmt.Errorf("the snapshot has %d strokes of an unshown page", len(strokes))
	}
	knownbug.ExpectFailure(t, "K379", err)
}
