package scenario

import (
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// Quiz is a quiz that the teacher opens at At, for Duration.
type Quiz struct {
	At       time.Duration `yaml:"at"`
	Duration time.Duration `yaml:"duration"`
	// Answers is the wave of the students' first taps. A student who does not see the quiz yet taps when it appears.
	Answers Wave `yaml:"answers"`
	// SecondTapShare of those students tap another option, SecondTapAfter later.
	SecondTapShare float64       `yaml:"second_tap_share"`
	SecondTapAfter DurationRange `yaml:"second_tap_after"`
	// LateShare of the class answers when it sees the reveal: half with the first option, and half with the revealed one.
	LateShare float64 `yaml:"late_share"`
}

func (v *validator) validateQuizzes(path string, quizzes []Quiz) {
	for index, quiz := range quizzes {
		quizPath := fmt.Sprintf("%s.quizzes[%d]", path, index)
		v.requireTime(quizPath+".at", quiz.At)
		requireRange(v, quizPath+".duration", quiz.Duration, class.MinQuizDuration, class.MaxQuizDuration)
		v.validateWave(quizPath+".answers", quiz.Answers, 1)
		requireRange(v, quizPath+".second_tap_share", quiz.SecondTapShare, 0, 1)
		requireRange(v, quizPath+".late_share", quiz.LateShare, 0, 1)
		if quiz.Answers.Share+quiz.LateShare > 1+1e-9 {
			v.reject(quizPath+".late_share", "%v and answers.share %v add up to more than 1", quiz.LateShare, quiz.Answers.Share)
		}
		if index > 0 && quiz.At < quizzes[index-1].At+quizzes[index-1].Duration {
			v.reject(quizPath+".at", "%v is before the close of the previous quiz", quiz.At)
		}
	}
}
