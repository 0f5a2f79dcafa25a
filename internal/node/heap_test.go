package node

import "testing"

func TestGCPercentGivesOnlySmallHeapsMoreGrowth(t *testing.T) {
	for liveSize, expected := range map[uint64]int{0: 600, 16 << 20: 300, 48 << 20: 100, 1 << 30: 100} {
		if percent := getGCPercent(liveSize); percent != expected {
			t.Errorf("getGCPercent(%d) = %d, expected %d", liveSize, percent, expected)
		}
	}
}
