package rules

import (
	"slices"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// positionTolerance bounds the advance of playout between GetStatus and AnswerQuiz.
const positionTolerance = 200 * time.Millisecond

func checkQuizzes(c *class, r *result) {
	for session, event := range c.iterateEvents() {
		if event.LeaksResults || event.Kind == client.EventQuizOpen {
			r.expectTrue(!event.LeaksResults, "%v had the results before the reveal, at index %d", sessionLabel{session}, event.Index)
		}
	}
	answers := c.selectRequests(history.AnswerQuiz)
	for id, choices := range c.AuditAnswers {
		for user, choice := range choices {
			r.expectTrue(choice == 0 || slices.ContainsFunc(answers, func(answer *history.Request) bool {
				return answer.Index == id && answer.User == user && answer.Choice == choice && answer.Outcome != history.Refused
			}), "the report has choice %d of %s in quiz %d, which was refused or never submitted", choice, user, id)
		}
	}
	checkAnswers(c, r, answers)
}

func checkAnswers(c *class, r *result, answers []*history.Request) {
	collected, outages := c.collectStamps(), c.listFaults(history.AnyPath, lossyRecoveryTime)
	for _, answer := range answers {
		recorded := c.AuditAnswers[answer.Index][answer.User]
		switch {
		case answer.Outcome == history.Accepted:
			r.expectTrue(recorded == answer.Choice, "%+v is choice %d in the report", answer, recorded)
		case answer.Refusal == client.RefusalAlreadyAnswered:
			r.expectTrue(recorded != 0 && recorded != answer.Choice, "%+v is choice %d in the report", answer, recorded)
		case answer.Refusal == client.RefusalQuizClosed && !outages.overlapsRange(answer.Start, answer.End):
			closesAt := c.findQuizClose(answer.Index, collected)
			r.expectTrue(answer.Position.Add(positionTolerance) >= closesAt, "%+v was chosen before the close at %d", answer, closesAt)
		}
	}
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
