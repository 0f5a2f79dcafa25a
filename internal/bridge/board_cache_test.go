package bridge

import (
	"bytes"
	"runtime"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/testpoints"
)

func TestEventStreamsShareTheEncodingOfALargePage(t *testing.T) {
	f := (&Server{ctx: t.Context()}).newFeed(feedKey{})
	f.model.EmitState()
	applyOperation := func(operation class.BoardOperation) {
		f.model.ApplyEvent(&class.Event{Index: f.model.State.Index + 1, Stamp: 1, Kind: class.EventBoard, Board: operation})
	}
	const strokeCount = 4000
	for strokeID := range uint64(strokeCount) {
		applyOperation(class.BoardOperation{Kind: class.BoardDraw, StrokeID: strokeID, Points: testpoints.MakeIncompressible(180)})
		if strokeID == strokeCount/2 {
			applyOperation(class.BoardOperation{Kind: class.BoardErase, StrokeID: 7})
		}
	}
	f.subscribeEvents(&viewer{}) // The first stream after the erasure encodes the page, which the erasure did not.
	v := &viewer{}
	f.viewers[v] = struct{}{}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	stream := f.subscribeEvents(v)
	runtime.ReadMemStats(&after)
	v.closeEvents()
	var received []byte
	for message := range stream.messages {
		received = append(received, message...)
	}
	if allocatedSize := after.TotalAlloc - before.TotalAlloc; allocatedSize > uint64(len(received)) {
		t.Errorf("a subscription to %d bytes of events allocated %d bytes", len(received), allocatedSize)
	}
	if count := bytes.Count(received, []byte(`"points"`)); count != strokeCount-1 || bytes.Contains(received, []byte(`"id":"7"`)) {
		t.Errorf("the stream has %d strokes, expected %d without the erased one", count, strokeCount-1)
	}
}
