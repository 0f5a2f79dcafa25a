package participant

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// spacedQuestion was asked at least class.QuestionInterval after the one before it.
type spacedQuestion struct {
	text string
	// sequence is the one that the application knows. currentSequence is that of the newest request, or 0 until its retry.
	sequence, currentSequence uint32
	submittedAt               timeline.Instant
}

// questionRetries submits a question again if an outage made it arrive too soon after its predecessor. Floor control cannot
// trust a client's times, so it measures the interval between arrivals.
type questionRetries struct {
	unanswered []spacedQuestion
	// nextAskAt is class.QuestionInterval after the last spacedQuestion was asked, and nextArrivalAt as long after its acceptance.
	nextAskAt, nextArrivalAt timeline.Instant
}

func (q *questionRetries) handleRequest(now timeline.Instant, request *class.Request, sequence uint32) {
	if request.Kind == class.RequestAskQuestion && now >= q.nextAskAt {
		q.unanswered = append(q.unanswered, spacedQuestion{request.Text, sequence, sequence, now})
		q.nextAskAt = now.Add(class.QuestionInterval)
	}
}

// handleAnswer returns the answer for the application, or nil if there is none yet.
func (q *questionRetries) handleAnswer(now timeline.Instant, answer *class.Answer) *class.Answer {
	index := slices.IndexFunc(q.unanswered, func(question spacedQuestion) bool { return question.currentSequence == answer.Sequence })
	if index < 0 {
		return answer
	}
	question, reported := &q.unanswered[index], *answer
	reported.Sequence = question.sequence
	switch {
	case answer.Outcome == class.OutcomePending:
		return &reported
	case answer.Outcome == class.OutcomeAccepted:
		q.nextArrivalAt = now.Add(class.QuestionInterval)
	case answer.Refusal == class.RefusalTooManyQuestions && question.submittedAt < q.nextArrivalAt:
		question.currentSequence = 0
		return nil
	}
	q.unanswered = slices.Delete(q.unanswered, index, index+1)
	return &reported
}

// submitDue submits the oldest question if its retry is due. A full outbox leaves it for the next call.
func (q *questionRetries) submitDue(now timeline.Instant, outbox *class.Outbox) {
	if len(q.unanswered) > 0 && q.unanswered[0].currentSequence == 0 && now >= q.nextArrivalAt {
		question := &q.unanswered[0]
		question.currentSequence, _ = outbox.Add(now, class.Request{Kind: class.RequestAskQuestion, Text: question.text})
		question.submittedAt = now
	}
}
