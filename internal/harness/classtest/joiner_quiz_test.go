package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestJoinerGetsTheQuizBeforeTheShownPage(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	for stroke := range uint64(300) {
		teacher.submitRequest(makeDraw(stroke, 0, 180))
	}
	c.RunFor(3 * time.Second)
	teacher.openQuiz(time.Minute)
	c.RunFor(5 * time.Second)
	narrowLink := cleanLink
	narrowLink.BitsPerSecond, narrowLink.QueueDepth = 200_000, 100*time.Millisecond
	// The first joiner's relay has to load the class too.
	for _, user := range []class.UserID{"first", "second"} {
		joiner := c.join(link.RoleStudent, user, narrowLink)
		c.waitUntil("the joiner has the quiz", 2*time.Second, func() bool { return joiner.state.Prompts.Quiz.Phase == class.QuizOpen })
		joiner.failIf(!joiner.state.Board.IsPageMissing(0), "the shown page has loaded already", user)
	}
}
