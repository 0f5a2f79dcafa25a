package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
)

func TestClientThatIsBehindGetsTheShorterOfEventsAndSnapshot(t *testing.T) {
	const strokeCount = 1000
	for name, test := range map[string]struct {
		shownPage     uint16
		needsSnapshot bool
	}{
		"the shown page has the strokes":  {0, false},
		"the teacher has turned the page": {1, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			narrowLink := netem.Params{Delay: 30 * time.Millisecond, BitsPerSecond: 400_000, QueueDepth: 300 * time.Millisecond}
			student := c.joinStudents(1, narrowLink)[0]
			student.allowsEarlyStamps = true
			for index := range uint64(strokeCount) {
				teacher.submitRequest(makeDraw(index, 0, 100))
			}
			c.waitUntil("every stroke is answered", 5*time.Second, func() bool { return len(teacher.answers) == strokeCount })
			last := teacher.commitRequest(makeShowPage(test.shownPage))
			timeout := 20 * time.Second
			if test.needsSnapshot {
				timeout = 3 * time.Second
			}
			c.waitUntil("the student has the shown page", timeout, func() bool {
				return student.state.Index >= last.Index && !student.state.Board.IsPageMissing(test.shownPage)
			})
			student.failIf(len(student.events) < strokeCount != test.needsSnapshot, "unexpected number of applied events",
				len(student.events))
			student.checkHears(teacher)
			student.waitUntilBoardOf(teacher, 2*time.Minute)
		})
	}
}

func TestPageTransferContinuesAtTheNextParent(t *testing.T) {
	const strokeCount = 600
	c, teacher := startClass(t, clusterOptions{})
	for index := range uint64(strokeCount) {
		teacher.submitRequest(makeDraw(index, 0, 100))
	}
	c.RunFor(4 * time.Second)
	// The page has 300 KB, which take this link over 6 s. It changes meanwhile, so the parents' images differ.
	narrowLink := netem.Params{Delay: 30 * time.Millisecond, BitsPerSecond: 400_000, QueueDepth: 300 * time.Millisecond}
	student := c.joinStudents(1, narrowLink)[0]
	teacher.commitRequest(makeDraw(strokeCount, 0, 100))
	c.RunFor(5 * time.Second)
	student.failIf(!student.state.Board.IsPageMissing(0), "the page is complete before the failure", nil)
	c.processes[firstRelay].Kill()
	student.waitUntilBoardOf(teacher, 5*time.Second)
}
