package client

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
)

// maxRetainedAnswerCount bounds the quizzes for which a node retains an answer of one student.
const maxRetainedAnswerCount = 8

// retainedAnswers lists the quizzes to which the node holds an answer of each student. It forwards such an answer even if its author
// leaves before floor control can be reached. A key has only Class and User.
type retainedAnswers map[floor.Key][]class.EventIndex

// retainAnswer reports whether command is an answer to a quiz that is now retained.
func (r *retainedAnswers) retainAnswer(command *floor.Command) bool {
	key, id := floor.Key{Class: command.Class, User: command.User}, command.Request.QuizID
	if command.Request.Kind != class.RequestAnswerQuiz || len((*r)[key]) == maxRetainedAnswerCount || slices.Contains((*r)[key], id) {
		return false
	}
	if *r == nil {
		*r = retainedAnswers{}
	}
	(*r)[key] = append((*r)[key], id)
	return true
}

func (r *retainedAnswers) releaseAnswer(command *floor.Command) {
	key := floor.Key{Class: command.Class, User: command.User}
	(*r)[key] = slices.DeleteFunc((*r)[key], func(id class.EventIndex) bool { return id == command.Request.QuizID })
	if len((*r)[key]) == 0 {
		delete(*r, key)
	}
}
