package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

const (
	ownResultsPath = classPath + "/results/me"
	// studentRowSize estimates the memory of a row of an attendance report without its answers, which have answerSize each.
	studentRowSize, answerSize = 256, 8
)

// getOwnResults answers only after the class's end, when no quiz can change or is still secret.
func (g *Gateway) getOwnResults(ctx context.Context, request *http.Request) (any, error) {
	notes, err := g.loadFinalNotes(ctx, request)
	if err != nil {
		return nil, err
	}
	report, err := loadCached(ctx, g.notes, getCacheKey(notes.record, "attendance"), attendanceTimeout,
		func(ctx context.Context) (result readResult[*api.Attendance], err error) {
			report, err := g.readClassAttendance(ctx, notes.record)
			if err != nil {
				return result, err
			}
			size := len(report.Students) * (studentRowSize + answerSize*len(report.Quizzes))
			return readResult[*api.Attendance]{report, size, finalNotesLifetime}, nil
		})
	if err != nil {
		return nil, err
	}
	return selectOwnResults(report, GetActor(ctx).User), nil
}

// selectOwnResults gives a student who never joined the quizzes without answers.
func selectOwnResults(report *api.Attendance, user class.UserID) api.OwnResults {
	own := api.StudentAttendance{Answers: make([]int, len(report.Quizzes))}
	compareUser := func(student api.StudentAttendance, user class.UserID) int { return cmp.Compare(student.User, user) }
	if index, isListed := slices.BinarySearchFunc(report.Students, user, compareUser); isListed {
		own = report.Students[index]
	}
	results := api.OwnResults{Quizzes: make([]api.OwnQuizResult, len(report.Quizzes)), Score: own.Score}
	for index, quiz := range report.Quizzes {
		results.Quizzes[index] = api.OwnQuizResult{
			Text: quiz.Text, Options: quiz.Options, Correct: quiz.Correct, Answer: own.Answers[index],
			IsUnverified: slices.Contains(own.UnverifiedQuizzes, quiz.ID),
		}
	}
	return results
}
