package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
)

func TestEveryFinalEventIsInAFileOrAWatchUntilTheArchival(t *testing.T) {
	const drawCount, batchLength = 2*maxRecentCount + 100, 100
	s := newTestShard(t)
	s.claimEpoch(0, 1, 1)
	for sequence := uint32(1); sequence <= drawCount; {
		var batch Batch
		for ; len(batch.Commands) < batchLength; sequence++ {
			batch.Commands = append(batch.Commands, NewCommand(&teacher, new(newDraw(sequence, 0, sequence))))
		}
		s.applyBatch(20, batch)
		s.reportStamp(11, s.classes[testRoute.ID].head.Index, 100, true)
	}
	var events []Event
	for file := FirstEventFile; s.readFile(file) != nil; file++ {
		decoded, err := DecodeEventFile(s.readFile(file))
		if err != nil {
			t.Fatal(err)
		}
		events = append(events, decoded...)
	}
	events = append(events, s.ReadUpdate(testRoute.ID, class.EventIndex(len(events)+1)).Events...)
	for index, event := range events {
		if event.Index != class.EventIndex(index+1) || event.Stamp == 0 {
			t.Fatalf("event %d has the index %d and the stamp %d", index+1, event.Index, event.Stamp)
		}
	}
	if len(events) <= drawCount {
		t.Fatalf("files and watch have %d events, expected over %d", len(events), drawCount)
	}

	lagging := NewShard()
	restoreParts := func() {
		for _, part := range encodeParts(s) {
			if _, err := lagging.RestorePart(&part); err != nil {
				t.Fatal(err)
			}
		}
	}
	restoreParts()
	s.requireAnswer(core, class.Request{Kind: class.RequestEnd}, 0)
	s.applyBatch(20, Batch{Archivals: []class.ID{testRoute.ID}})
	for key := range s.files {
		if FileID(key[0]).IsEventFile() {
			t.Fatalf("the archived class has the file %d", key[0])
		}
	}
	restoreParts()
	if changes := lagging.TakeFileChanges(); len(changes) != 1 || !changes[0].DeletesEvents {
		t.Errorf("a replica that gets the archival as a part has the changes %+v, expected a deletion of the events", changes)
	}
}
