package stream

import (
	"runtime"
	"testing"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

type discardingHandler struct{}

func (discardingHandler) AcceptsChunk(wire.ChunkKind) bool          { return true }
func (discardingHandler) HandleChunk(timeline.Instant, *wire.Chunk) {}

func TestDeclaredPageSizesAreChargedBeforeTheAllocation(t *testing.T) {
	session := NewSession(1, NewHost(nil), 1, Policy{})
	session.Budget = &WorkBudget{CPUPercent: 100}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := range uint32(10) {
		fragment := wire.PageFragment{Transfer: 1 + index, TotalSize: wire.MaxPageSize, Data: make([]byte, wire.MaxBodySize)}
		header := wire.AppendHeader(nil, wire.Header{PacketNumber: index})
		session.Receive(1, wire.AppendPageFragment(header, &fragment), discardingHandler{})
	}
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; size > 3*wire.MaxPageSize || !session.IsOverBudget() {
		t.Errorf("10 fragments allocated %d bytes, and IsOverBudget is %t", size, session.IsOverBudget())
	}
}
