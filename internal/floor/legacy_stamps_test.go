package floor

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

var confirmed = legacyConfirmation{IsConfirmed: true}

func TestLegacyLogFinalizesAtEveryReportOrAConfirmation(t *testing.T) {
	s := newTestShard(t)
	for sequence := uint32(1); sequence <= 3; sequence++ {
		if results := s.applyRequest(teacher, newDraw(sequence, sequence-1, 1)); len(results) != 0 {
			t.Fatalf("request %d is answered without a stamp", sequence)
		}
	}
	for i, step := range []struct {
		report   StampReport
		node     link.NodeID
		expected []timeline.ClassTime
	}{
		{StampReport{Index: 1, Stamp: 500}, 11, nil},
		{StampReport{Index: 1, Stamp: 900, legacyConfirmation: confirmed}, 99, nil},
		{StampReport{Index: 4, Stamp: 900, legacyConfirmation: confirmed}, 11, nil},
		{StampReport{Index: 2, Stamp: 450, legacyConfirmation: confirmed}, 12, nil},
		{StampReport{Index: 1, Stamp: 400}, 12, []timeline.ClassTime{500, 500}},
		{StampReport{Index: 1, Stamp: 950}, 12, nil},
		{StampReport{Index: 3, Stamp: 600}, 11, nil},
		{StampReport{Index: 3, Stamp: 700}, 12, []timeline.ClassTime{700}},
	} {
		var actual []timeline.ClassTime
		for _, result := range s.reportStamp(step.node, step.report.Index, step.report.Stamp, step.report.IsConfirmed) {
			actual = append(actual, result.Answer.Stamp)
		}
		if !slices.Equal(actual, step.expected) {
			t.Fatalf("step %d: answers have stamps %v, expected %v", i, actual, step.expected)
		}
	}
	if answer := s.requireAnswer(teacher, newDraw(2, 1, 1), 0); answer.Index != 2 || answer.Stamp != 500 {
		t.Errorf("the repeated request has answer %+v", answer)
	}

	s.applyRequest(teacher, newDraw(4, 0, 4))
	update := s.ReadUpdate(testRoute.ID, 0)
	state, err := class.DecodeState(s.PrepareSnapshot(testRoute.ID).Encode())
	if err != nil || state.Index != 3 || state.Stamp != 700 || update.First != 4 || len(update.Events) != 1 || update.Events[0].Stamp != 0 {
		t.Errorf("snapshot at %d is followed by %+v: %v", state.Index, update.Events, err)
	}
}

func TestLegacyChangedCoresCountOnlyOnceTheTeacherHasConfirmedAnEvent(t *testing.T) {
	s := newTestShard(t)
	for sequence := range uint32(2) {
		s.applyRequest(teacher, newDraw(sequence+1, sequence, 1))
	}
	changes := []legacyCoreChange{{testRoute.ID, 2, link.Cores{13, 12}}, {testRoute.ID, 1, link.Cores{14, 12}}}
	s.applyBatch(13, Batch{legacyBatch: legacyBatch{CoreChanges: changes}})
	for _, step := range []struct {
		core        link.NodeID
		isConfirmed bool
		answerCount int
	}{{11, true, 0}, {14, true, 0}, {12, false, 0}, {13, false, 0}, {13, true, 1}} {
		if results := s.reportStamp(step.core, 1, 100, step.isConfirmed); len(results) != step.answerCount {
			t.Fatalf("step %+v: results = %+v", step, results)
		}
	}
	s.reportStamp(12, 2, 200, false)
	if results := s.reportStamp(13, 2, 200, false); len(results) != 1 {
		t.Errorf("results after both cores' reports = %+v", results)
	}
}

func TestLegacyBarrierVoidsTheConfirmationsOfOlderTeacherSessions(t *testing.T) {
	s := newTestShard(t)
	for _, session := range []uint64{8, 7} {
		s.applyBatch(12, Batch{legacyBatch: legacyBatch{Barriers: []legacyBarrier{{testRoute.ID, testRoute.Cores, session}}}})
	}
	s.applyRequest(teacher, newInvite("student"))
	for answerCount, session := range []uint64{7, 8} {
		report := StampReport{Class: testRoute.ID, Index: 1, Stamp: 100, legacyConfirmation: legacyConfirmation{true, session}}
		if results := s.applyBatch(11, Batch{Stamps: []StampReport{report}}); len(results) != answerCount {
			t.Errorf("results of session %d's confirmation are %+v, expected %d", session, results, answerCount)
		}
	}
}
