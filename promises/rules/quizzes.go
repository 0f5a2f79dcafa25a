package rules

import (
	"slices"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// positionTolerance bounds the advance of playout between GetStatus and AnswerQuiz.
const positionTolerance = 200 * time.Millisecond

// tickTolerance is how much less than a second two ticks of floor control can be apart.
const tickTolerance = 100 * time.Millisecond

func checkQuizzes(c *class, r *result) {
	for session, event := range c.iterateEvents() {
		if event.LeaksResults || event.Kind == client.EventQuizOpen {
			r.expectTrue(!event.LeaksResults, "%v had the results before the reveal, at index %d", sessionLabel{session}, event.Index)
		}
	}
	answers := c.selectRequests(history.AnswerQuiz)
	for _, stored := range []map[client.EventIndex]map[client.UserID]client.Choice{c.AuditAnswers, c.AuditLateAnswers} {
		for id, choices := range stored {
			for user, choice := range choices {
				r.expectTrue(choice == 0 || slices.ContainsFunc(answers, func(answer *history.Request) bool {
					return answer.Index == id && answer.User == user && answer.Choice == choice && answer.Outcome != history.Refused
				}), "the report has choice %d of %s in quiz %d, which was refused or never submitted", choice, user, id)
			}
		}
	}
	checkAnswers(c, r, answers)
}

func checkAnswers(c *class, r *result, answers []*history.Request) {
	collected := c.collectStamps()
	for _, answer := range answers {
		counted, late := c.AuditAnswers[answer.Index][answer.User], c.AuditLateAnswers[answer.Index][answer.User]
		stored := max(counted, late)
		r.expectTrue(counted == 0 || late == 0, "%+v is both choice %d and late choice %d in the report", answer, counted, late)
		switch {
		case answer.Refusal == client.RefusalAlreadyAnswered:
			r.expectTrue(stored != 0 && stored != answer.Choice, "%+v is choice %d in the report", answer, stored)
		case answer.Outcome != history.Accepted:
		case answer.IsLate:
			r.expectTrue(stored == answer.Choice, "%+v is choice %d in the report", answer, stored)
			checkLateAnswer(c, r, answer, c.findQuizClose(answer.Index, collected))
		default:
			r.expectTrue(counted == answer.Choice, "%+v counts as choice %d in the report", answer, counted)
			mayBeAccepted, _ := c.findAcceptance(answer.Index, findFirstStart(answer, answers), answer.End)
			r.expectTrue(mayBeAccepted || !c.hadResults(answer, findFirstStart(answer, answers)), "%+v counts after the reveal", answer)
		}
	}
}

// checkLateAnswer checks an answer that was stored as late. Only a fault can make one late that was chosen before closesAt.
func checkLateAnswer(c *class, r *result, answer *history.Request, closesAt client.ClassTime) {
	if !c.listFaults(history.AnyPath, lossyRecoveryTime).overlapsRange(answer.Start, answer.End) {
		r.expectTrue(answer.Position.Add(positionTolerance) >= closesAt, "%+v was chosen before the close at %d", answer, closesAt)
	}
	r.expectTrue(answer.End >= c.findEarliestReveal(answer.Index), "%+v is late before the reveal was due", answer)
	mayBeAccepted, _ := c.findAcceptance(answer.Index, answer.Start, history.Never)
	_, mustBeAccepted := c.findAcceptance(answer.Index, answer.End, history.Never)
	isCounted := c.AuditAnswers[answer.Index][answer.User] != 0
	r.expectTrue(isCounted && mayBeAccepted || !isCounted && !mustBeAccepted, "%+v counts in the report: %v", answer, isCounted)
}

// findFirstStart returns when the student first sent the choice of answer, which can be a repetition.
func findFirstStart(answer *history.Request, answers []*history.Request) history.Time {
	start := answer.Start
	for _, other := range answers {
		if other.Index == answer.Index && other.User == answer.User && other.Choice == answer.Choice {
			start = min(start, other.Start)
		}
	}
	return start
}

// hadResults reports whether the session of answer had applied its quiz's reveal before sentAt.
func (c *class) hadResults(answer *history.Request, sentAt history.Time) bool {
	return slices.ContainsFunc(c.Sessions[answer.Session].Events, func(event history.Event) bool {
		return event.Kind == client.EventQuizReveal && event.Index > answer.Index && event.At < sentAt
	})
}

// findAcceptance reports whether an acceptance of the late answers to the quiz with id can have taken effect between from and to, and
// whether one certainly has. A write takes no effect after its caller has had an error.
func (c *class) findAcceptance(id client.EventIndex, from, to history.Time) (isPossible, isCertain bool) {
	for _, acceptance := range c.Acceptances {
		if acceptance.Index == id && acceptance.End >= from && acceptance.Start <= to {
			isPossible = true
			isCertain = isCertain || acceptance.Outcome == history.Accepted && acceptance.Start > from && acceptance.End < to
		}
	}
	return isPossible, isCertain
}

// findEarliestReveal returns the true time before which the quiz with id must not be revealed. It is early if the opening has no outcome.
func (c *class) findEarliestReveal(id client.EventIndex) history.Time {
	var expiresAt history.Time
	requestedAt := history.Never
	for _, request := range c.selectRequests(history.OpenQuiz, history.CloseQuiz) {
		if request.Index == id && request.Operation == history.OpenQuiz {
			expiresAt = request.Start + history.QuizDuration
		} else if request.Index == id {
			requestedAt = min(requestedAt, request.Start)
		}
	}
	return min(expiresAt, requestedAt) + history.MinRevealDelay - tickTolerance
}

// findQuizClose returns the earliest class time at which any client can have seen the quiz with id close.
func (c *class) findQuizClose(id client.EventIndex, collected map[client.EventIndex]stamps) client.ClassTime {
	closesAt := collected[id].earliest.Add(history.QuizDuration)
	for event := range c.iterateLog(client.EventQuizClose) {
		if event.Index > id {
			return min(closesAt, collected[event.Index].earliest)
		}
	}
	return closesAt
}
