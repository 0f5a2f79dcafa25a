package reports

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
)

// GetLateAnswers lists the answers that arrived after the reveal of their quiz.
func (s *Service) GetLateAnswers(ctx context.Context, request *http.Request) (any, error) {
	record, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	merged, err := s.readMergedPages(ctx, record)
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

// AcceptLateAnswers makes one student's late answer to a quiz count, or everybody's.
func (s *Service) AcceptLateAnswers(ctx context.Context, request *http.Request) (any, error) {
	return httpapi.DecodeBody(func(ctx context.Context, acceptance api.LateAnswerAcceptance) (struct{}, error) {
		return struct{}{}, s.commitAcceptance(ctx, request, acceptance)
	})(ctx, request)
}

func (s *Service) commitAcceptance(ctx context.Context, request *http.Request, acceptance api.LateAnswerAcceptance) error {
	write := class.Request{Kind: class.RequestAcceptLateAnswers, QuizID: acceptance.QuizID, User: acceptance.User}
	if write.Validate() != nil || acceptance.IsForAll == (acceptance.User != "") {
		return httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			`expected a field "quiz_id" above 0, and either a field "user" of 1 to %d bytes or "is_for_all": true`, class.MaxUserIDSize)
	}
	record, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return err
	}
	if err := s.store.CheckSelection(ctx, request, record); err != nil {
		return err
	}
	if !record.IsPlaced() {
		return httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "class %q has not had a quiz", record.Name)
	}
	if err = s.store.Directory.SubmitRequest(ctx, record.Route, write); err == nil {
		return nil
	} else if !errors.Is(err, store.ErrRefused) {
		return httpapi.NewUnavailableError(err)
	}
	switch lifecycle, err := s.store.Directory.ReadLifecycle(ctx, record.Route); {
	case err != nil:
		return httpapi.NewUnavailableError(err)
	case lifecycle.IsArchived:
		return httpapi.NewError(http.StatusConflict, api.CodeRefused, "class %q is archived, so its marks are final", record.Name)
	case acceptance.IsForAll:
		return httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "class %q has no quiz with the ID %d", record.Name, write.QuizID)
	default:
		return httpapi.NewError(http.StatusNotFound, api.CodeNotFound,
			"class %q has no answer of user %q to a quiz with the ID %d", record.Name,
			write.User, write.QuizID)
	}
}
