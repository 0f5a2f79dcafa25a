package class

import (
	"errors"
	"strings"
	"unicode"
	"unicode/utf8"

	"zuhra.academy/classroom/internal/codec"
)

const (
	// MaxQuestionSize holds 280 UTF-16 code units of any script.
	MaxQuestionSize = 840
	// MaxQuestionPageSize bounds the sum of GetEncodedSize over the questions of one answer. It admits the largest question.
	MaxQuestionPageSize = maxQuestionHeaderSize + MaxUserIDSize + MaxNameSize + MaxQuestionSize
	// maxQuestionHeaderSize covers the ID and three lengths.
	maxQuestionHeaderSize = 5 + 3*2
)

// Errors of Request.Validate.
var (
	ErrText         = errors.New("text must be UTF-8, not blank, and without control characters other than line feed and tab")
	ErrQuestionSize = errors.New("request field Text must have at most 840 bytes")
	ErrQuestionID   = errors.New("request field Question must be the ID of a question, from 1")
)

// QuestionID numbers a class's written questions from 1, in the order of their log entries.
type QuestionID uint32

// Question is a student's written question.
type Question struct {
	ID   QuestionID
	User UserID
	Name string
	Text string
}

// QuestionPage answers RequestListQuestions.
type QuestionPage struct {
	// WaitingCount is the number of questions that are neither published nor dismissed, and LastID the ID of
	// the newest question ever asked. While both are unchanged, so is the list.
	WaitingCount uint32
	LastID       QuestionID
	// Questions is in ascending order of ID.
	Questions []Question
}

// GetEncodedSize returns an upper bound of the bytes that q adds to an encoded answer.
func (q *Question) GetEncodedSize() int {
	return maxQuestionHeaderSize + len(q.User) + len(q.Name) + len(q.Text)
}

// Apply makes q the question that event publishes, or zero if event hides it.
func (q *Question) Apply(event *Event) {
	switch event.Kind {
	case EventQuestionPublish:
		*q = *event.Question
	case EventQuestionHide:
		*q = Question{}
	}
}

func isPlainText(text string) bool {
	isForbidden := func(char rune) bool { return unicode.IsControl(char) && char != '\n' && char != '\t' }
	return utf8.ValidString(text) && strings.TrimSpace(text) != "" && !strings.ContainsFunc(text, isForbidden)
}

func appendQuestion(dst []byte, question *Question) []byte {
	dst = codec.AppendBytes(codec.AppendBytes(codec.AppendUint(dst, question.ID), question.User), question.Name)
	return codec.AppendBytes(dst, question.Text)
}

func readQuestion(reader *codec.Reader) Question {
	question := Question{ID: QuestionID(readUint32(reader))}
	question.User, question.Name = readPerson(reader)
	question.Text = string(reader.ReadBytes(MaxQuestionSize))
	return question
}

func appendQuestionPage(dst []byte, page *QuestionPage) []byte {
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, page.WaitingCount), page.LastID), len(page.Questions))
	for i := range page.Questions {
		dst = appendQuestion(dst, &page.Questions[i])
	}
	return dst
}

func readQuestionPage(reader *codec.Reader) *QuestionPage {
	page := &QuestionPage{WaitingCount: readUint32(reader), LastID: QuestionID(readUint32(reader))}
	for range readCount(reader, 4) {
		page.Questions = append(page.Questions, readQuestion(reader))
	}
	return page
}
