package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestTimelyAnswerCountsAfterARestartOfAllNodes(t *testing.T) {
	const duration, outage = 10 * time.Second, 15 * time.Second
	for _, hasTeacher := range []bool{true, false} {
		for _, hasCoreDisks := range []bool{true, false} {
			for _, floorDelay := range []time.Duration{0, 8 * time.Second} {
				t.Run(fmt.Sprintf("teacher %v, disks %v, floor delay %v", hasTeacher, hasCoreDisks, floorDelay), func(t *testing.T) {
					options := withWallClock
					options.hasCoreDisks = hasCoreDisks
					c, teacher := startClass(t, options)
					student := c.joinStudents(1, cleanLink)[0]
					teacher.openQuiz(duration)
					if c.RunFor(2 * time.Second); !hasTeacher {
						teacher.process.Kill()
					}
					nodes := []link.NodeID{firstCore, secondCore, firstRelay, secondRelay, floorNode}
					for _, node := range nodes {
						c.processes[node].Kill()
					}
					c.RunFor(time.Second)
					sequence := student.tapOption(correctChoice)
					c.RunFor(outage)
					for _, node := range nodes {
						if node == floorNode {
							c.RunFor(floorDelay)
						}
						c.starters[node]()
					}
					c.waitUntil("the reveal", 30*time.Second, func() bool { return student.state.Prompts.Quiz.Phase == class.QuizRevealed })
					student.requireOutcome(sequence, 0)
					quiz := student.state.Prompts.Quiz
					student.failIf(quiz.Results.Counts[correctChoice-1] != 1, "expected one correct answer", quiz)
				})
			}
		}
	}
}

// checkAnswerAfterStaggeredRestart kills all nodes during a quiz, and starts floor control last. If restartsCoresTwice, the cores restart
// again before that. The result is an error if a timely answer does not count.
func checkAnswerAfterStaggeredRestart(t *testing.T, restartsCoresTwice bool) error {
	options := withWallClock
	options.hasCoreDisks = true
	c, teacher := startClass(t, options)
	student := c.joinStudents(1, cleanLink)[0]
	teacher.openQuiz(10 * time.Second)
	c.RunFor(2 * time.Second)
	mediaNodes := []link.NodeID{firstCore, secondCore, firstRelay, secondRelay}
	for _, node := range append(mediaNodes, floorNode) {
		c.processes[node].Kill()
	}
	c.RunFor(time.Second)
	student.tapOption(correctChoice)
	c.RunFor(15 * time.Second)
	for _, node := range mediaNodes {
		c.starters[node]()
	}
	if c.RunFor(5 * time.Second); restartsCoresTwice {
		c.restartNodes(firstCore, secondCore)
	}
	c.RunFor(3 * time.Second)
	c.starters[floorNode]()
	c.waitUntil("the reveal", 30*time.Second, func() bool { return student.state.Prompts.Quiz.Phase == class.QuizRevealed })
	if count := student.state.Prompts.Quiz.Results.Counts[correctChoice-1]; count != 1 {
		return fmt.Errorf("the quiz counts %d correct answers, expected 1", count)
	}
	return nil
}

func TestTimelyAnswerCountsAfterASecondRestartOfTheCores(t *testing.T) {
	for _, restartsCoresTwice := range []bool{false, true} {
		t.Run(fmt.Sprint("second restart ", restartsCoresTwice), func(t *testing.T) {
			if err := checkAnswerAfterStaggeredRestart(t, restartsCoresTwice); err != nil {
				t.Error(err)
			}
		})
	}
}
