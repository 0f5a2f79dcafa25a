package ring

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestQueueAgreesWithSliceAcrossIndexWrap(t *testing.T) {
	for _, first := range []uint32{0, math.MaxUint32 - 2, math.MaxUint32 - 700} {
		random := rand.New(rand.NewPCG(uint64(first), 1))
		queue, start := Queue[int]{start: first, end: first}, first
		var expected []int
		for value := range 2000 {
			if len(expected) > 0 && random.IntN(5) < 2 {
				queue.Pop()
				expected, start = expected[1:], start+1
			} else {
				queue.Push(value)
				expected = append(expected, value)
			}
			end := start + uint32(len(expected))
			if queue.Start() != start || queue.End() != end || queue.Len() != len(expected) {
				t.Fatalf("range = %d to %d, length %d, expected %d to %d", queue.Start(), queue.End(), queue.Len(), start, end)
			}
			if queue.Contains(start-1) || queue.Contains(end) || queue.ClampIndex(start-1) != start || queue.ClampIndex(end) != end {
				t.Fatalf("an index outside %d to %d is contained or clamped wrongly", start, end)
			}
			for offset, element := range expected {
				if index := start + uint32(offset); !queue.Contains(index) || *queue.At(index) != element {
					t.Fatalf("At(%d) = %d, expected %d", index, *queue.At(index), element)
				}
			}
		}
	}
}

func TestPopReleasesTheElement(t *testing.T) {
	var queue Queue[[]byte]
	element := queue.Push([]byte{1})
	if queue.Pop(); *element != nil {
		t.Error("the queue still references a popped element")
	}
}
