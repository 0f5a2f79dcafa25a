package load

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

func TestLoopsSeparateTheStageAndTheBystandersOfADominantClass(t *testing.T) {
	for _, test := range []struct{ classSizes, expectedLoopSizes []int }{
		{[]int{40}, []int{10, 10, 10, 10, 1}},
		{[]int{24, 16}, []int{10, 10, 10, 10, 2}},
		{[]int{4, 40, 2}, []int{10, 10, 10, 10, 3, 3, 3}},
	} {
		var clients []*scenario.Client
		for classIndex, size := range test.classSizes {
			clients = append(clients, &scenario.Client{ClassIndex: classIndex, Role: link.RoleTeacher})
			clients = append(clients, slices.Repeat([]*scenario.Client{{ClassIndex: classIndex, Role: link.RoleStudent}}, size)...)
		}
		layout := planLoops(clients, 4, 8)
		loopSizes := make([]int, layout.totalCount)
		for _, index := range layout.indexes {
			loopSizes[index]++
		}
		if !slices.Equal(loopSizes, test.expectedLoopSizes) || layout.audienceCount != layout.totalCount-1 {
			t.Errorf("classes of %v have loops of %v, %d of them for the audience, expected %v and one stage loop",
				test.classSizes, loopSizes, layout.audienceCount, test.expectedLoopSizes)
		}
	}
}
