package classtest

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

var narrowLink = netem.Params{
	Delay: 40 * time.Millisecond, Jitter: 8 * time.Millisecond, LossRate: 0.25, BitsPerSecond: 400_000, QueueDepth: 200 * time.Millisecond,
}

func makeShowPage(page uint16) class.Request {
	return class.Request{Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardShowPage, Page: page}}
}

// showPages turns to each page in order, after which floor control takes draws on it.
func (p *person) showPages(pages ...uint16) {
	for _, page := range pages {
		p.commitRequest(makeShowPage(page))
	}
}

// fillBoard draws strokes of 30 points on each page, and shows the last.
func (p *person) fillBoard(pageCount, strokesPerPage int) {
	for page := range uint16(pageCount) {
		p.showPages(page)
		p.host.Call(func(now timeline.Instant) {
			for index := range strokesPerPage {
				_, err := p.Submit(now, makeDraw(uint64(int(page)*strokesPerPage+index), page, 30))
				p.failIf(err != nil, "Submit failed", err)
			}
		})
		p.commitRequest(makeShowPage(page))
	}
	p.cluster.RunFor(4 * time.Second)
}

// waitUntilBoardOf keeps the teacher drawing on every page in turn until p has the same board.
func (p *person) waitUntilBoardOf(teacher *person, timeout time.Duration) {
	c := p.cluster
	c.t.Helper()
	for deadline := c.GetTime() + timeout; p.state.Index == 0 || p.readStatus().MissingPageCount > 0; c.RunFor(100 * time.Millisecond) {
		p.failIf(c.GetTime() > deadline, "timeout with missing pages", p.readStatus())
		request := makeDraw(1<<32+uint64(teacher.state.Index), uint16(int(teacher.state.Index)%teacher.state.Board.GetPageCount()), 3)
		if teacher.state.Index%3 == 0 {
			request.Board.Kind = class.BoardUndo
		}
		teacher.commitRequest(request)
	}
	c.RunFor(2 * time.Second)
	p.failIf(!p.hasStateOf(teacher), "board differs from the teacher's after event", p.state.Index)
}

func containsFrameOf(frames []wire.Frame, isTeacher bool) bool {
	return slices.ContainsFunc(frames, func(frame wire.Frame) bool { return (frame.Stream.Slot == class.TeacherSlot) == isTeacher })
}

func TestJoinerAtMinute80HasEveryPageOf50000Strokes(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{age: 80 * time.Minute})
	teacher.fillBoard(250, 200)
	speaker, _ := startSpeaker(c, teacher)
	// The relays join the class only now, so they load the board too.
	speaker.waitUntilBoardOf(teacher, 2*time.Minute)

	narrow := c.join(link.RoleStudent, "narrow", narrowLink)
	start := c.GetTime()
	for _, step := range []struct {
		description string
		timeout     time.Duration
		isDone      func() bool
	}{
		{"the teacher is heard", 3 * time.Second, func() bool { return containsFrameOf(narrow.played, true) }},
		{"the speaker is heard", 300 * time.Millisecond, func() bool { return containsFrameOf(narrow.played, false) }},
		{"the shown page is there", 4 * time.Second, func() bool { return !narrow.state.Board.IsPageMissing(249) }},
		{"the teacher is seen", 3 * time.Second, func() bool { return containsFrameOf(narrow.shown, true) }},
	} {
		c.waitUntil(step.description, step.timeout, step.isDone)
		t.Logf("at 400 kbit/s and 25%% loss, %s after %v", step.description, c.GetTime()-start)
	}
	narrow.checkHears(teacher, speaker)
	teacher.commitRequest(makeShowPage(3))
	start = c.GetTime()
	c.waitUntil("a page that the teacher returns to overtakes the others", 4*time.Second, func() bool {
		return !narrow.state.Board.IsPageMissing(3)
	})
	t.Logf("a page that the teacher returns to is there after %v", c.GetTime()-start)
	narrow.checkHears(teacher, speaker)

	narrow.link.SetProfile(c.GetTime(), netem.Profile{Up: cleanLink, Down: cleanLink})
	start = c.GetTime()
	narrow.waitUntilBoardOf(teacher, 3*time.Minute)
	t.Logf("without a cap or loss, the other pages are there after %v", c.GetTime()-start)
}

func TestEveryAnswerOfABurstArrivesWithoutARepetition(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	for index := range uint64(400) {
		teacher.submitRequest(makeDraw(index, 0, 30))
	}
	c.waitUntil("every stroke is answered", class.RepeatInterval/2, func() bool { return len(teacher.answers) == 400 })
}

func TestPagesArriveThroughFailures(t *testing.T) {
	for name, fail := range map[string]func(c *cluster, joiner *person){
		"relay dies":      func(c *cluster, _ *person) { c.processes[firstRelay].Kill() },
		"joiner's outage": func(_ *cluster, joiner *person) { joiner.cutLink(12 * time.Second) },
		"both relays restart": func(c *cluster, _ *person) {
			c.restartNodes(firstRelay, secondRelay)
		},
		"core loses the peer that it loads from": func(c *cluster, _ *person) {
			c.SetBlocked(c.processes[floorNode], c.processes[secondCore], true)
			c.restartNodes(secondCore)
			c.SetBlocked(c.processes[floorNode], c.processes[secondCore], true)
			stats := c.cores[len(c.cores)-1].GetStats
			for stats().ReceivedDatagrams < 30 {
				c.RunFor(time.Millisecond)
			}
			c.processes[firstCore].Kill()
			c.SetBlocked(c.processes[floorNode], c.processes[secondCore], false)
			c.restartNodes(firstRelay, secondRelay)
			c.RunFor(8 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			c.joinStudents(1, cleanLink)
			teacher.fillBoard(10, 300)
			joiner := c.joinStudents(1, cleanLink)[0]
			c.waitUntil("the joiner has some pages", 5*time.Second, func() bool {
				count := joiner.readStatus().MissingPageCount
				return count > 0 && count < 9
			})
			fail(c, joiner)
			joiner.waitUntilBoardOf(teacher, time.Minute)
		})
	}
}
