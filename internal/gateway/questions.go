package gateway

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
	"zuhra.academy/classroom/internal/gateway/redaction"
)

const (
	questionsPath    = classPath + "/questions"
	questionsCSVPath = questionsPath + ".csv"
	// questionRecordSize estimates the memory of an api.QuestionRecord without its text and reply.
	questionRecordSize = 160
)

func (g *Gateway) readQuestions(ctx context.Context, record directory.ClassRecord) (*api.Questions, error) {
	data, isErased, err := g.readStudentFile(ctx, record, floor.QuestionsFile, "the list of questions")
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

func (g *Gateway) getQuestions(ctx context.Context, request *http.Request) (any, error) {
	record, err := g.findReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	return g.readQuestions(ctx, record)
}

func (g *Gateway) getQuestionsCSV(ctx context.Context, request *http.Request) (any, error) {
	separator, err := parseSeparator(request)
	if err != nil {
		return nil, err
	}
	record, err := g.findReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	list, err := g.readQuestions(ctx, record)
	return csvReply{described: ConvertRecord(record), suffix: " questions", writeCSV: list.WriteCSV, separator: separator}, err
}

// getOwnQuestions answers only after the class's end, so that all students share one read. Until then their sessions have the list.
func (g *Gateway) getOwnQuestions(ctx context.Context, request *http.Request) (any, error) {
	notes, err := g.loadFinalNotes(ctx, request)
	if err != nil {
		return nil, err
	}
	auditCount, err := g.loadAuditCount(ctx, notes)
	if err != nil {
		return nil, err
	}
	type questionsByUser map[class.UserID][]api.QuestionRecord
	key := g.getCacheKey(notes.record, "questions", auditCount)
	byUser, err := loadCached(ctx, g.notes, key, attendanceTimeout,
		func(ctx context.Context) (readResult[questionsByUser], error) {
			result := readResult[questionsByUser]{value: questionsByUser{}, lifetime: finalNotesLifetime}
			list, err := g.readQuestions(ctx, notes.record)
			if err != nil {
				return result, err
			}
			for _, question := range list.Questions {
				result.value[question.User] = append(result.value[question.User], question)
				result.size += questionRecordSize + len(question.Text) + len(question.Reply)
			}
			return result, nil
		})
	return api.Questions{Questions: append([]api.QuestionRecord{}, byUser[GetActor(ctx).User]...)}, err
}

// newQuestionsHandler gives a student the own questions, and everyone else all of them through limitReplies.
func (g *Gateway) newQuestionsHandler(limitReplies func(apiHandler) apiHandler) apiHandler {
	getAll := limitReplies(g.getQuestions)
	return func(ctx context.Context, request *http.Request) (any, error) {
		if GetActor(ctx).Role == string(auth.RoleStudent) {
			return g.getOwnQuestions(ctx, request)
		}
		return getAll(ctx, request)
	}
}
