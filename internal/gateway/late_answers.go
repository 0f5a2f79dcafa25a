package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/report"
)

const lateAnswersPath = classPath + "/late-answers"

func (g *Gateway) getLateAnswers(ctx context.Context, request *http.Request) (any, error) {
	record, err := g.findReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	merged, err := g.readMergedPages(ctx, record)
	if err != nil {
		return nil, err
	}
	return listLateAnswers(&merged), nil
}

// listLateAnswers groups the late answers of a whole report by their quizzes.
func listLateAnswers(merged *report.Page) api.LateAnswers {
	names, answersByQuiz := map[class.UserID]string{}, map[class.EventIndex][]report.LateAnswer{}
	for _, answer := range merged.LateAnswers {
		names[answer.User], answersByQuiz[answer.QuizID] = "", append(answersByQuiz[answer.QuizID], answer)
	}
	for _, student := range merged.Students {
		if _, isLate := names[student.User]; isLate {
			names[student.User] = student.Name
		}
	}
	reply := api.LateAnswers{Quizzes: []api.LateQuiz{}}
	for index := range merged.Quizzes {
		record := &merged.Quizzes[index]
		answers, results := answersByQuiz[record.ID], record.GetResults()
		if len(answers) == 0 {
			continue
		}
		slices.SortFunc(answers, func(a, b report.LateAnswer) int { return cmp.Compare(a.User, b.User) })
		quiz := api.LateQuiz{ID: record.ID, Number: index + 1, Text: record.Text, AnswerCount: len(answers)}
		for _, answer := range answers {
			isCorrect := results.IsCorrect(answer.Choice)
			if isCorrect {
				quiz.CorrectCount++
			}
			if len(quiz.Answers) < api.MaxListedLateAnswerCount {
				quiz.Answers = append(quiz.Answers,
					api.LateAnswer{User: answer.User, Name: names[answer.User], Text: answer.Choice.FormatText(), IsCorrect: isCorrect})
			}
		}
		reply.Quizzes = append(reply.Quizzes, quiz)
	}
	return reply
}

func (g *Gateway) acceptLateAnswers(ctx context.Context, request *http.Request) (any, error) {
	return decodeBody(func(ctx context.Context, acceptance api.LateAnswerAcceptance) (struct{}, error) {
		return struct{}{}, g.commitAcceptance(ctx, request, acceptance)
	})(ctx, request)
}

func (g *Gateway) commitAcceptance(ctx context.Context, request *http.Request, acceptance api.LateAnswerAcceptance) error {
	write := class.Request{Kind: class.RequestAcceptLateAnswers, QuizID: acceptance.QuizID, User: acceptance.User}
	if write.Validate() != nil || acceptance.IsForAll == (acceptance.User != "") {
		return newError(http.StatusBadRequest, api.CodeInvalidRequest,
			`expected a field "quiz_id" above 0, and either a field "user" of 1 to %d bytes or "is_for_all": true`, class.MaxUserIDSize)
	}
	record, err := g.findReportedClass(ctx, request)
	if err != nil {
		return err
	}
	if err := g.checkSelection(ctx, request, record); err != nil {
		return err
	}
	if !record.IsPlaced() {
		return newError(http.StatusNotFound, api.CodeNotFound, "class %q has not had a quiz", record.Name)
	}
	if err = g.config.Directory.SubmitRequest(ctx, record.Route, write); err == nil {
		return nil
	} else if !errors.Is(err, ErrRefused) {
		return newUnavailableError(err)
	}
	switch lifecycle, err := g.config.Directory.ReadLifecycle(ctx, record.Route); {
	case err != nil:
		return newUnavailableError(err)
	case lifecycle.IsArchived:
		return newError(http.StatusConflict, api.CodeRefused, "class %q is archived, so its marks are final", record.Name)
	case acceptance.IsForAll:
		return newError(http.StatusNotFound, api.CodeNotFound, "class %q has no quiz with the ID %d", record.Name, write.QuizID)
	default:
		return newError(http.StatusNotFound, api.CodeNotFound, "class %q has no answer of user %q to a quiz with the ID %d", record.Name,
			write.User, write.QuizID)
	}
}
