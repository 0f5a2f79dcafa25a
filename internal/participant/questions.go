package participant

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

type queuedQuestion struct {
	// request.Sequence is the one that the application knows.
	request class.Request
	// isSpaced is set if it was asked at least class.QuestionInterval after the last such question.
	isSpaced bool
}

// questionQueue delays a question whose predecessor has arrived late. Floor control cannot trust a client's times, so it
// measures the interval between arrivals. Waiting in the outbox would delay the session's other ordered requests too.
type questionQueue struct {
	waiting []queuedQuestion
	// reportedSequences maps the sequence of each unanswered question that has waited to the application's.
	reportedSequences map[uint32]uint32
	// sequenceInFlight is the spaced question without any answer, or 0.
	sequenceInFlight uint32
	// nextAskAt is class.QuestionInterval after the last spaced question was asked, and nextSendAt as long after its first answer.
	nextAskAt, nextSendAt timeline.Instant
}

// addRequest is outbox.Add, except that a question can wait.
func (q *questionQueue) addRequest(now timeline.Instant, outbox *class.Outbox, request class.Request) (uint32, error) {
	if request.Kind != class.RequestAskQuestion || request.Validate() != nil {
		return outbox.Add(now, request)
	}
	question := queuedQuestion{request: request, isSpaced: now >= q.nextAskAt}
	if question.isSpaced {
		q.nextAskAt = now.Add(class.QuestionInterval)
	}
	if len(q.waiting) == 0 && q.isDue(now, &question) {
		return q.sendQuestion(now, outbox, &question)
	}
	if len(q.waiting) == class.MaxRequestWindow {
		return 0, class.ErrOutboxFull
	}
	question.request.Sequence = outbox.ReserveSequence()
	q.waiting = append(q.waiting, question)
	return question.request.Sequence, nil
}

func (q *questionQueue) isDue(now timeline.Instant, question *queuedQuestion) bool {
	return !question.isSpaced || q.sequenceInFlight == 0 && now >= q.nextSendAt
}

func (q *questionQueue) sendQuestion(now timeline.Instant, outbox *class.Outbox, question *queuedQuestion) (uint32, error) {
	sequence, err := outbox.Add(now, question.request)
	if question.isSpaced {
		q.sequenceInFlight = sequence
	}
	return sequence, err
}

// sendDue leaves the questions that a full outbox refuses for the next call.
func (q *questionQueue) sendDue(now timeline.Instant, outbox *class.Outbox) {
	for ; len(q.waiting) > 0 && q.isDue(now, &q.waiting[0]); q.waiting = q.waiting[1:] {
		sequence, err := q.sendQuestion(now, outbox, &q.waiting[0])
		if err != nil {
			return
		}
		if q.reportedSequences == nil {
			q.reportedSequences = map[uint32]uint32{}
		}
		q.reportedSequences[sequence] = q.waiting[0].request.Sequence
	}
}

// handleAnswer returns the answer for the application.
func (q *questionQueue) handleAnswer(now timeline.Instant, answer *class.Answer) *class.Answer {
	if answer.Sequence == q.sequenceInFlight {
		q.sequenceInFlight = 0
		if answer.Outcome != class.OutcomeRefused {
			q.nextSendAt = now.Add(class.QuestionInterval)
		}
	}
	sequence, hasWaited := q.reportedSequences[answer.Sequence]
	if !hasWaited {
		return answer
	}
	if answer.Outcome != class.OutcomePending {
		delete(q.reportedSequences, answer.Sequence)
	}
	reported := *answer
	reported.Sequence = sequence
	return &reported
}
