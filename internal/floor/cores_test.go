package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/link"
)

func TestChangedCoresCountOnlyOnceTheTeacherHasConfirmedAnEvent(t *testing.T) {
	s := newTestShard(t)
	for sequence := range uint32(2) {
		s.applyRequest(teacher, newDraw(sequence+1, sequence, 1))
	}
	s.applyBatch(13, Batch{CoreChanges: []CoreChange{{Class: testRoute.ID, Generation: 2, Cores: link.Cores{13, 12}}}})
	s.applyBatch(14, Batch{CoreChanges: []CoreChange{{Class: testRoute.ID, Generation: 1, Cores: link.Cores{14, 12}}}})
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

func TestDirectoryIgnoresACoreChangeFromAnOlderGeneration(t *testing.T) {
	directory := NewDirectory()
	for index, command := range []DirectoryCommand{
		{Operation: DirectoryCreate, Name: "physics", Route: testRoute},
		{Operation: DirectoryChangeCores, Route: link.ClassRoute{ID: 1, Cores: link.Cores{13, 12}}},
		{Operation: DirectoryChangeCores, Route: link.ClassRoute{ID: 1, Cores: link.Cores{11, 14}}},
	} {
		if err := directory.Apply(uint64(index+1), link.Address{}, EncodeBody(&command), &recordedOutput{}); err != nil {
			t.Fatal(err)
		}
	}
	if record := directory.entries[0].Record; record.Generation != 1 || record.Route.Cores != (link.Cores{13, 12}) {
		t.Errorf("record = %+v", record)
	}
}
