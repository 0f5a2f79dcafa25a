package rules

import (
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

func checkQuestions(c *class, r *result) {
	requests := c.selectRequests(history.AskQuestion, history.Reply)
	for _, listing := range c.selectRequests(history.ListOwnQuestions) {
		if listing.Outcome == history.Accepted {
			checkQuestionList(r, requests, listing.User, listing.Questions, listing.Start)
		}
	}
	for _, report := range c.StudentReports {
		checkQuestionList(r, requests, report.User, report.Questions, history.Never)
	}
	checkQuestionList(r, requests, "", c.AuditQuestions, history.Never)
}

// checkQuestionList checks the questions that reader began to read at start. The empty reader gets those of all students.
func checkQuestionList(r *result, requests []*history.Request, reader client.UserID, questions []history.Question, start history.Time) {
	replies := map[string]string{}
	for _, question := range questions {
		hasRequest := func(reply string) bool {
			return slices.ContainsFunc(requests, func(request *history.Request) bool {
				isOwn := request.User == reader || reader == "" && request.User == question.User
				return isOwn && request.Text == question.Text && request.Reply == reply && request.Outcome != history.Refused
			})
		}
		_, isRepeated := replies[question.Text]
		replies[question.Text] = question.Reply
		r.expectTrue(!isRepeated && hasRequest("") && hasRequest(question.Reply),
			"the list of %q at %v has %+v, which is repeated, refused or another student's", reader, start, question)
	}
	for _, request := range requests {
		if request.Outcome == history.Accepted && request.End < start && (reader == "" || request.User == reader) {
			reply, isListed := replies[request.Text]
			r.expectTrue(isListed && (request.Reply == "" || reply == request.Reply),
				"the list of %q at %v lacks %+v", reader, start, request)
		}
	}
}
