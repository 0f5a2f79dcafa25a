package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func TestPauseOfTheCoresExtendsAQuizRegardlessOfAnOutage(t *testing.T) {
	// The quiz lasts 30 s, and the cores are paused from 25 s to 33 s.
	for name, test := range map[string]struct {
		startSeconds, endSeconds int
	}{
		"enclosing outage": {24, 38},
		"earlier outage":   {2, 16},
		"later outage":     {33, 47},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, withWallClock)
			teacher.openQuiz(30 * time.Second)
			c.RunFor(time.Second)
			closesAt := teacher.state.Prompts.Quiz.ClosesAt
			for seconds := 1; seconds < 55; seconds++ {
				pauseBetween := func(node link.NodeID, startSeconds, endSeconds int) {
					switch seconds {
					case startSeconds:
						c.processes[node].Pause()
					case endSeconds:
						c.processes[node].Resume()
					}
				}
				pauseBetween(floorNode, test.startSeconds, test.endSeconds)
				pauseBetween(firstCore, 25, 33)
				pauseBetween(secondCore, 25, 33)
				c.RunFor(time.Second)
			}
			extension := teacher.state.Prompts.Quiz.ClosesAt.Sub(closesAt)
			if extension < 8*time.Second || extension > 9*time.Second {
				t.Errorf("the close has moved by %v, expected an extension by the pause of 8 s", extension)
			}
		})
	}
}
