package reports

import (
	"context"
	"net/http"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

// GetOwnResults answers only after the class's end, when no quiz is still secret.
func (s *Service) GetOwnResults(ctx context.Context, request *http.Request) (any, error) {
	notes, err := s.loadFinalNotes(ctx, request)
	if err != nil {
		return nil, err
	}
	scores, err := s.loadScores(ctx, notes)
	if err != nil {
		return nil, err
	}
	own := scores.findStudent(httpapi.GetActor(ctx).User)
	results := api.OwnResults{
		Quizzes: make([]api.OwnQuizResult, len(scores.records)), Score: own.Score, Marks: own.Marks, MaxMarks: scores.ranking.MaxMarks,
	}
	for index, quiz := range scores.report.Quizzes {
		record, text := &scores.records[index], own.GetAnswerText(index)
		// Only the empty text of a missing answer fails, and yields 0.
		choice, _ := class.ParseChoice(record.Kind, text)
		results.Quizzes[index] = api.OwnQuizResult{
			Text: quiz.Text, Options: quiz.Options, Correct: quiz.Correct, QuizScoring: quiz.QuizScoring,
			Answer: own.Answers[index], AnswerText: text, IsCorrect: record.GetResults().IsCorrect(choice),
			IsLate: slices.Contains(own.LateQuizzes, quiz.ID),
		}
	}
	return results, nil
}
