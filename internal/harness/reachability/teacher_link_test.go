package reachability_test

import (
	"testing"
	"time"
)

func TestTeachersOutageIsToldFromTheViewers(t *testing.T) {
	_, viewer := newViewer(t, `link_changes: [{at: 5s, duration: 10s, who: {role: teacher}, down: {outage: true}},
		{at: 10s, duration: 10s, down: {outage: true}}]`)
	for seconds, expected := range map[int]bool{2: false, 6: true, 11: false, 16: false} {
		start := time.Duration(seconds) * time.Second
		if state := viewer.DescribePath(start, start+time.Second); state.LacksOnlyTeacherLink != expected {
			t.Errorf("state at %d s = %+v, expected LacksOnlyTeacherLink = %v", seconds, state, expected)
		}
	}
}
