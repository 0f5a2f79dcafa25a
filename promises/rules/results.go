package rules

import (
	"maps"
	"net/http"
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// checkResults computes each student's results from the teacher's requests and the report's answers, which checkQuizzes verifies.
func checkResults(c *class, r *result) {
	ids, openings := slices.Sorted(maps.Keys(c.AuditAnswers)), c.selectRequests(history.OpenQuiz)
	correctChoices := map[client.EventIndex]client.Choice{}
	for _, opening := range openings {
		r.expectTrue(opening.Outcome != history.Accepted || slices.Contains(ids, opening.Index), "the report lacks %+v", opening)
		for event := range c.iterateLog(client.EventQuizOpen) {
			if event.Digest == opening.Digest {
				correctChoices[event.Index] = opening.Choice
			}
		}
	}
	for _, report := range c.StudentReports {
		var answers []history.OwnAnswer
		expected := history.Score{Rank: 1}
		for _, id := range ids {
			answer := history.OwnAnswer{Correct: correctChoices[id], Answer: c.AuditAnswers[id][report.User]}
			if answers = append(answers, answer); answer.Answer == answer.Correct {
				expected.CorrectCount++
			}
		}
		r.expectTrue(slices.Equal(report.Quizzes, answers) && report.Score == expected.CorrectCount,
			"%s read %v and the score %d: expected %v and %d", report.User, report.Quizzes, report.Score, answers, expected.CorrectCount)
		for _, other := range c.AuditScores {
			if other.CorrectCount > expected.CorrectCount {
				expected.Rank++
			}
		}
		score, hasJoined := c.AuditScores[report.User]
		r.expectTrue(!hasJoined || score == expected, "the report gives %s %+v: expected %+v", report.User, score, expected)
		for path, status := range report.ForbiddenStatuses {
			r.expectTrue(status == http.StatusForbidden, "%s got status %d for %s: expected 403", report.User, status, path)
		}
	}
}
