package floor

import (
	"flag"
	"fmt"
	"runtime"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

var endedClassCount = flag.Int("ended-classes", 40_000, "length of the history whose memory and polls are measured")

func measureLiveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// directoryOutput keeps the last result.
type directoryOutput struct {
	recordedOutput
	result directory.Result
}

func (o *directoryOutput) SendDirectoryResult(_ link.Address, result directory.Result) {
	o.result = result
}

func TestHistoryCostsLittleMemoryAndNoTraffic(t *testing.T) {
	before, classes, shard, index := measureLiveHeap(), NewDirectory(), NewShard(), uint64(0)
	apply := func(machine StateMachine, proposal any) directory.Result {
		var output directoryOutput
		index++
		entry := AppendConditions(EncodeBody(proposal), Conditions{UnixSeconds: uint32(index), RuleVersion: CurrentRules})
		if err := machine.Apply(index, link.Address{}, entry, &output); err != nil {
			t.Fatal(err)
		}
		return output.result
	}
	const runningCount = 40
	for id := range *endedClassCount + runningCount {
		creation := &directory.Command{Token: index + 1, Operation: directory.OperationCreate,
			Name: fmt.Sprint("Mathematics, lecture ", id)}
		if route := apply(classes, creation).Records[0].Route; id >= runningCount {
			end := NewCommand(&link.Identity{Class: route, Role: link.RoleNode}, &class.Request{Kind: class.RequestEnd})
			apply(shard, &Batch{Commands: []Command{end}, Archivals: []class.ID{route.ID}})
			apply(classes, &directory.Command{Operation: directory.OperationEnd, Route: route})
			shard.TakeFileChanges()
		}
	}
	classSize := (measureLiveHeap() - before) / *endedClassCount
	first := apply(classes, &directory.Command{Operation: directory.OperationList})
	repeated := apply(classes, &directory.Command{Operation: directory.OperationList, Digest: first.Digest})
	t.Logf("%d bytes of memory per ended class; the first poll has %d bytes and the next %d",
		classSize, len(EncodeBody(&first)), len(EncodeBody(&repeated)))
	if classSize > 1000 || len(first.Records) != runningCount || len(repeated.Records) != 0 || repeated.Digest != first.Digest {
		t.Errorf("%d bytes per ended class, and polls with %d and %d records", classSize, len(first.Records), len(repeated.Records))
	}
	apply(classes, &directory.Command{Operation: directory.OperationChangeCores, Route: link.ClassRoute{ID: 1, Cores: link.Cores{7}}})
	changed := apply(classes, &directory.Command{Operation: directory.OperationList, Digest: first.Digest})
	if changed.Records[0].Route.Cores[0] != 7 {
		t.Errorf("the poll after a change has %+v", changed.Records[0])
	}

	expired := &directory.Command{Operation: directory.OperationListEnded, Ended: directory.EndedQuery{ExpiryUnixSeconds: runningCount + 7}}
	apply(classes, &directory.Command{Operation: directory.OperationMarkDeleted, Route: link.ClassRoute{ID: runningCount + 1}})
	if records := apply(classes, expired).Records; len(records) != 1 || records[0].Route.ID != runningCount+2 {
		t.Errorf("expired classes = %+v, expected the second to end, because the first is deleted", records)
	}
	runtime.KeepAlive(shard)
}

func TestFullClassHoldsNoPointAndNoSlideInMemory(t *testing.T) {
	for pointCount, maxSize := range map[int]int{1: class.MaxBoardSize, 175: class.MaxBoardSize / 5} {
		before, shard := measureLiveHeap(), NewShard()
		state := shard.getOrCreateClass(testRoute.ID, testRoute.Cores)
		draw := class.BoardOperation{Kind: class.BoardDraw, Width: 1, Points: make([]class.Point, pointCount)}
		for draw.StrokeID = 1; state.head.Board.HasCapacity(&draw); draw.StrokeID++ {
			event := class.Event{Kind: class.EventBoard, Index: state.head.Index + 1, Stamp: 1, Board: draw}
			state.head.Apply(&event)
			state.applyFinalEvent(&event)
		}
		for index := range 32 {
			for _, write := range newSlideWrites(1, newImage(byte(index), class.MaxSlideSize)) {
				shard.applySlideWrite(1, link.Address{}, &write, &recordedOutput{})
			}
		}
		shard.TakeFileChanges()
		part, _ := shard.PreparePart(PartID(testRoute.ID))
		shard.ReleaseBoard(&part)
		size := measureLiveHeap() - before
		if t.Logf("strokes of %d points: %d MiB", pointCount, size>>20); size > maxSize {
			t.Errorf("a full board with strokes of %d points and 16 MiB of slides take %d bytes", pointCount, size)
		}
		state.head.Board.Apply(&class.BoardOperation{Kind: class.BoardUndo})
		shard.conditions.IsMemoryFull, shard.conditions.RuleVersion = true, CurrentRules
		if _, refusal := board.DecideEvent(state.state, board.ShownPages{}, draw); refusal != class.RefusalStorageFull {
			t.Errorf("a draw on a large board has refusal %d while memory is full", refusal)
		}
	}
}
