package reports

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/readcache"
	"zuhra.academy/classroom/internal/gateway/redaction"
	"zuhra.academy/classroom/internal/gateway/store"
)

const (
	// questionRecordSize estimates the memory of an api.QuestionRecord without its text and reply.
	questionRecordSize = 160
)

func (s *Service) readQuestions(ctx context.Context, record directory.ClassRecord) (*api.Questions, error) {
	data, isErased, err := s.store.ReadStudentFile(ctx, record, floor.QuestionsFile, "the list of questions")
	if err != nil {
		return nil, err
	}
	var export questions.Export
	if err := floor.DecodeBody(data, &export); err != nil {
		return nil, fmt.Errorf("decode the questions of class %d: %w", record.Route.ID, err)
	}
	export.Questions = slices.DeleteFunc(export.Questions, func(q questions.ExportedQuestion) bool {
		return redaction.IsRedacted(&q) || isErased(q.User)
	})
	reply := &api.Questions{Questions: make([]api.QuestionRecord, len(export.Questions))}
	for index, question := range export.Questions {
		reply.Questions[index] = api.QuestionRecord{
			ID: question.ID, User: question.User, Name: question.Name, Text: question.Text,
			PageNumber: int(question.PageNumber), Status: class.QuestionStatusNames[question.Status], Reply: question.Reply,
		}
	}
	return reply, nil
}

func (s *Service) getQuestions(ctx context.Context, request *http.Request) (any, error) {
	record, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	return s.readQuestions(ctx, record)
}

// GetQuestionsCSV returns all questions of a class as a CSV file.
func (s *Service) GetQuestionsCSV(ctx context.Context, request *http.Request) (any, error) {
	separator, err := parseSeparator(request)
	if err != nil {
		return nil, err
	}
	record, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	list, err := s.readQuestions(ctx, record)
	return csvReply{described: store.ConvertRecord(record), suffix: " questions", writeCSV: list.WriteCSV, separator: separator}, err
}

// getOwnQuestions answers only after the class's end, so that all students share one read. Until then their sessions have the list.
func (s *Service) getOwnQuestions(ctx context.Context, request *http.Request) (any, error) {
	notes, err := s.loadFinalNotes(ctx, request)
	if err != nil {
		return nil, err
	}
	auditCount, err := s.loadAuditCount(ctx, notes)
	if err != nil {
		return nil, err
	}
	type questionsByUser map[class.UserID][]api.QuestionRecord
	key := s.store.GetCacheKey(notes.record, "questions", auditCount)
	byUser, err := readcache.Load(ctx, s.store.Reads, key, AttendanceTimeout,
		func(ctx context.Context) (readcache.Result[questionsByUser], error) {
			result := readcache.Result[questionsByUser]{Value: questionsByUser{}, Lifetime: store.FinalNotesLifetime}
			list, err := s.readQuestions(ctx, notes.record)
			if err != nil {
				return result, err
			}
			for _, question := range list.Questions {
				result.Value[question.User] = append(result.Value[question.User], question)
				result.Size += questionRecordSize + len(question.Text) + len(question.Reply)
			}
			return result, nil
		})
	return api.Questions{Questions: append([]api.QuestionRecord{}, byUser[httpapi.GetActor(ctx).User]...)}, err
}

// NewQuestionsHandler gives a student the own questions, and everyone else all of them through LimitReplies.
func (s *Service) NewQuestionsHandler(limitReplies func(httpapi.Handler) httpapi.Handler) httpapi.Handler {
	getAll := limitReplies(s.getQuestions)
	return func(ctx context.Context, request *http.Request) (any, error) {
		if httpapi.GetActor(ctx).Role == string(auth.RoleStudent) {
			return s.getOwnQuestions(ctx, request)
		}
		return getAll(ctx, request)
	}
}
