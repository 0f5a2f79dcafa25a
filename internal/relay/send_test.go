package relay

import (
	"slices"
	"testing"
	"time"
)

func TestCleanViewerGetsEachTickInOneSegmentedSend(t *testing.T) {
	// A tick with a keyframe has two blocks, whose shards differ in size, so it needs more padding.
	const minKeyframeDatagramCount, maxPaddingSize = 20, 12
	h, batchCount := newHarness(1), 0
	previousPaddingSize := h.worker.GetStats().PaddingBytes
	h.observeBatch = func(datagrams [][]byte) {
		var sizes []int
		for _, datagram := range datagrams {
			sizes = append(sizes, len(datagram))
		}
		paddingSize := h.worker.GetStats().PaddingBytes - previousPaddingSize
		batchCount, previousPaddingSize = batchCount+1, previousPaddingSize+paddingSize
		if slices.Max(sizes) != sizes[0] || slices.Min(sizes[:len(sizes)-1]) != sizes[0] {
			t.Errorf("datagram sizes = %v, expected that only the last is smaller than the first", sizes)
		}
		if len(sizes) < minKeyframeDatagramCount && (paddingSize > maxPaddingSize || sizes[len(sizes)-1] != sizes[0]) {
			t.Errorf("datagram sizes = %v with %d bytes of padding, expected one size and at most %d", sizes, paddingSize, maxPaddingSize)
		}
	}
	if h.runFor(4 * time.Second); batchCount < 30 {
		t.Errorf("the viewer got %d batches, expected at least 30", batchCount)
	}
}
