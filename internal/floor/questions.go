package floor

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// Limits of written questions.
const (
	// QuestionInterval is measured between arrivals at a node.
	QuestionInterval = class.QuestionInterval
	// MaxStudentQuestionCount and MaxQuestionCount bound the waiting questions of a student and of a class.
	MaxStudentQuestionCount = 10
	MaxQuestionCount        = 10_000
)

// waitingQuestion is a question that is neither published nor dismissed.
type waitingQuestion struct {
	ID   class.QuestionID `cbor:"1,keyasint"`
	User class.UserID     `cbor:"2,keyasint"`
	Text string           `cbor:"3,keyasint"`
}

// executeQuestionRequest carries out an ordered request about questions, and returns the event that
// must be appended next, which is zero if there is none.
func (c *classState) executeQuestionRequest(command *Command) (class.Event, class.Refusal) {
	request := &command.Request.Request
	index, isWaiting := c.findQuestion(request.Question)
	switch request.Kind {
	case class.RequestAskQuestion:
		return class.Event{}, c.addQuestion(c.members[command.User], request)
	case class.RequestPublishQuestion:
		if !isWaiting {
			return class.Event{}, class.RefusalInvalid
		}
		question := c.getQuestion(index)
		c.removeQuestions(func(waiting waitingQuestion) bool { return waiting.ID == question.ID })
		return class.Event{Kind: class.EventQuestionPublish, Question: &question}, 0
	case class.RequestHideQuestion:
		if c.head.Prompts.Question.ID != 0 {
			return class.Event{Kind: class.EventQuestionHide}, 0
		}
	case class.RequestDismissQuestion:
		c.removeQuestions(func(waiting waitingQuestion) bool { return waiting.ID == request.Question })
	case class.RequestDismissQuestions:
		c.removeQuestions(func(waiting waitingQuestion) bool { return waiting.ID <= request.Question })
	}
	return class.Event{}, 0
}

func (c *classState) addQuestion(student *member, request *class.Request) class.Refusal {
	switch {
	case c.head.Exclusions[student.User].IsBan:
		return class.RefusalForbidden
	case student.WaitingQuestionCount >= MaxStudentQuestionCount ||
		student.QuestionCount > 0 && request.Time.Sub(student.AskedAt).Abs() < QuestionInterval:
		return class.RefusalTooManyQuestions
	case len(c.questions) >= MaxQuestionCount:
		return class.RefusalLimitReached
	}
	c.enrollStudent(student)
	student.AskedAt = request.Time
	student.QuestionCount++
	student.WaitingQuestionCount++
	c.lastQuestionID++
	c.questions = append(c.questions, waitingQuestion{ID: c.lastQuestionID, User: student.User, Text: request.Text})
	return 0
}

func (c *classState) findQuestion(id class.QuestionID) (int, bool) {
	return slices.BinarySearchFunc(c.questions, id, func(waiting waitingQuestion, id class.QuestionID) int {
		return cmp.Compare(waiting.ID, id)
	})
}

func (c *classState) getQuestion(index int) class.Question {
	waiting := &c.questions[index]
	return class.Question{ID: waiting.ID, User: waiting.User, Name: c.members[waiting.User].Name, Text: waiting.Text}
}

func (c *classState) removeQuestions(matches func(waitingQuestion) bool) {
	c.questions = slices.DeleteFunc(c.questions, func(waiting waitingQuestion) bool {
		if !matches(waiting) {
			return false
		}
		c.members[waiting.User].WaitingQuestionCount--
		return true
	})
}

// readQuestionPage returns as many of the questions above the ID after as fit in one answer.
func (c *classState) readQuestionPage(after class.QuestionID) class.Answer {
	page := &class.QuestionPage{WaitingCount: uint32(len(c.questions)), LastID: c.lastQuestionID}
	index, isWaiting := c.findQuestion(after)
	if isWaiting {
		index++
	}
	for size := 0; index < len(c.questions); index++ {
		question := c.getQuestion(index)
		if size += question.GetEncodedSize(); size > class.MaxQuestionPageSize {
			break
		}
		page.Questions = append(page.Questions, question)
	}
	return class.Answer{Outcome: class.OutcomeAccepted, Questions: page}
}
