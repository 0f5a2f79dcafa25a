package client

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// maxRetainedAnswerCount bounds the quizzes for which a node retains an answer of one student.
const maxRetainedAnswerCount = 8

// recordArrival adds to command the times by which floor control decides it.
func (c *Client) recordArrival(command *floor.Command, route link.ClassRoute) {
	request := &command.Request
	if request.Kind.HasReceipt() {
		request.Receipt = c.getReceipt(command, route)
	}
	if request.Kind == class.RequestAskQuestion {
		request.Time = cmp.Or(request.Receipt.Time, request.Time)
	}
	if request.Kind.IsQuiz() {
		command.Timing.ArrivedAt = request.ArrivalTime
	}
}

// getReceipt returns the receipt that a request carries if a node has signed it, and otherwise a new one.
func (c *Client) getReceipt(command *floor.Command, route link.ClassRoute) class.Receipt {
	request := &command.Request
	sign := func(receipt class.Receipt) []uint64 {
		message := codec.AppendBytes(codec.AppendUint(codec.AppendUint(nil, command.Class), route.LogEpoch), command.User)
		if request.Kind == class.RequestAskQuestion {
			// The QuizID of an answer is never 0.
			message = codec.AppendUint(codec.AppendUint(append(message, 0), command.Session), request.Sequence)
		}
		message = codec.AppendUint(codec.AppendUint(message, request.QuizID), request.Choice)
		return c.sign(codec.AppendUint(codec.AppendUint(message, receipt.Time), receipt.Signer))
	}
	if presented := request.Receipt; presented.Time != 0 && slices.Contains(sign(presented), presented.Signature) {
		return presented
	}
	receipt := class.Receipt{Time: request.ArrivalTime, Signer: c.takeSigner(command, route)}
	receipt.Signature = sign(receipt)[0]
	return receipt
}

// takeSigner returns class.Receipt.Signer, which is 0 unless command is its student's first answer to a quiz at this node.
func (c *Client) takeSigner(command *floor.Command, route link.ClassRoute) uint64 {
	recorder, request := c.visits.findRecorder(route), &command.Request
	if recorder == nil || request.Kind != class.RequestAnswerQuiz || request.QuizID <= recorder.signedQuizzes[command.User] {
		return 0
	}
	recorder.signedQuizzes[command.User] = request.QuizID
	return recorder.id
}

// retainedAnswers lists the quizzes of each student's calls with quizzes.CommandTiming.IsRetained. A key has only Class and User.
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
	if !command.Timing.IsRetained {
		return
	}
	key := floor.Key{Class: command.Class, User: command.User}
	(*r)[key] = slices.DeleteFunc((*r)[key], func(id class.EventIndex) bool { return id == command.Request.QuizID })
	if len((*r)[key]) == 0 {
		delete(*r, key)
	}
}
