package placement

import (
	"slices"
	"testing"
)

func TestNeededWorkersIncludeTheReserveForALostRegion(t *testing.T) {
	for _, c := range []struct{ viewerCounts, expected []int }{
		{[]int{0}, []int{0}},
		{[]int{901}, []int{2}},
		{[]int{9000, 9000}, []int{10, 10}},
		{[]int{90000, 900}, []int{100, 51}},
		{[]int{90000, 0, 9000}, []int{100, 25, 30}},
	} {
		if actual := CountNeededWorkers(c.viewerCounts, 900); !slices.Equal(actual, c.expected) {
			t.Errorf("CountNeededWorkers(%v) = %v, expected %v", c.viewerCounts, actual, c.expected)
		}
	}
}
