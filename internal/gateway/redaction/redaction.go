// Package redaction removes one student's ID, name, answers and questions from a class's files. It leaves bans and audit
// records, which the academy needs to keep its decisions in force.
package redaction

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
)

// maxPageReadCount bounds the concurrent reads of one attendance report.
const maxPageReadCount = 8

// ReadFile returns a file of one class, or nil if it does not exist. It must be safe for concurrent use.
type ReadFile func(floor.FileID) ([]byte, error)

// IsRedacted reports whether an erasure has blanked question.
func IsRedacted(question *questions.ExportedQuestion) bool {
	return strings.Trim(string(question.User)+question.Text, "*") == ""
}

// planner collects the chunks of one erasure.
type planner struct {
	user     class.UserID
	readFile ReadFile
	// cutoff selects the questions. keepsRow spares the attendance and the board.
	cutoff   floor.ErasureCutoff
	keepsRow bool
	mutex    sync.Mutex
	erasure  floor.Erasure
}

// PlanErasure returns the chunks that remove user from the files of a class. There are none if the files do not name user.
func PlanErasure(user class.UserID, readFile ReadFile) (floor.Erasure, error) {
	return (&planner{user: user, readFile: readFile, cutoff: floor.ErasureCutoff{Generation: math.MaxUint64}}).planErasure()
}

// PlanErasureBefore is PlanErasure for the student with digest in the class of route, unless the student has returned after cutoff.
// It then removes only the earlier questions.
func PlanErasureBefore(
	route link.ClassRoute, digest floor.UserDigest, cutoff floor.ErasureCutoff, readFile ReadFile,
) (floor.Erasure, error) {
	p := &planner{readFile: readFile, cutoff: cutoff}
	err := scanUsers(readFile, route.StartUnixSeconds, cutoff, func(user class.UserID, isAfterCutoff bool) {
		if floor.ComputeUserDigest(route.ID, user) == digest {
			p.user, p.keepsRow = user, p.keepsRow || isAfterCutoff
		}
	})
	if err != nil || p.user == "" {
		return floor.Erasure{}, err
	}
	return p.planErasure()
}

func (p *planner) planErasure() (floor.Erasure, error) {
	if p.keepsRow {
		err := p.redactFile(floor.QuestionsFile, p.redactQuestions)
		return p.erasure, err
	}
	pageCount, err := p.redactAttendancePage(0)
	if err != nil {
		return floor.Erasure{}, err
	}
	var reads errgroup.Group
	reads.SetLimit(maxPageReadCount)
	reads.Go(func() error { return p.redactFile(floor.QuestionsFile, p.redactQuestions) })
	for index := uint32(1); index < pageCount; index++ {
		reads.Go(func() error {
			_, err := p.redactAttendancePage(index)
			return err
		})
	}
	reads.Go(func() error { return p.redactFile(floor.BoardFile, p.redactBoard) })
	if err := reads.Wait(); err != nil {
		return floor.Erasure{}, err
	}
	return p.erasure, nil
}

// redactFile replaces an existing file with the result of redact, unless that is nil.
func (p *planner) redactFile(file floor.FileID, redact func([]byte) ([]byte, error)) error {
	original, err := p.readFile(file)
	if err != nil || original == nil {
		return err
	}
	redacted, err := redact(original)
	if err != nil {
		return fmt.Errorf("decode file %d: %w", file, err)
	}
	if redacted != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.erasure.ReplaceFile(file, original, redacted)
	}
	return nil
}

func (p *planner) redactAttendancePage(index uint32) (pageCount uint32, err error) {
	var page report.Page
	err = p.redactFile(floor.FirstAttendanceFile+floor.FileID(index), func(data []byte) ([]byte, error) {
		if err := floor.DecodeBody(data, &page); err != nil || !RemoveRows(&page, func(user class.UserID) bool { return user == p.user }) {
			return nil, err
		}
		return floor.EncodeBody(&page), nil
	})
	return page.PageCount, err
}

// RemoveRows removes the students for whom isErased is true from page, and reports whether it had any.
func RemoveRows(page *report.Page, isErased func(class.UserID) bool) (isChanged bool) {
	rowCount := len(page.Students)
	page.Students = slices.DeleteFunc(page.Students, func(row report.StudentRecord) bool { return isErased(row.User) })
	page.LateAnswers = slices.DeleteFunc(page.LateAnswers, func(a report.LateAnswer) bool { return isErased(a.User) })
	page.UncertainTimes = slices.DeleteFunc(page.UncertainTimes, func(t report.UncertainTime) bool { return isErased(t.User) })
	return len(page.Students) < rowCount
}

func (p *planner) redactQuestions(data []byte) ([]byte, error) {
	var export questions.Export
	isOwn := func(question questions.ExportedQuestion) bool {
		return question.User == p.user && !IsRedacted(&question) && p.cutoff.IncludesQuestion(question.Question)
	}
	if err := floor.DecodeBody(data, &export); err != nil || !slices.ContainsFunc(export.Questions, isOwn) {
		return nil, err
	}
	for index := range export.Questions {
		if question := &export.Questions[index]; isOwn(*question) {
			class.BlankTexts((*string)(&question.User), &question.Name, &question.Text, &question.Reply)
		}
	}
	return floor.EncodeBody(&export), nil
}

func (p *planner) redactBoard(data []byte) ([]byte, error) {
	state, err := class.DecodeState(data)
	if err != nil || !class.RedactState(&state, p.user) {
		return nil, err
	}
	// The result replaces the only copy, so it must decode.
	redacted := class.AppendState(nil, &state)
	_, err = class.DecodeState(redacted)
	return redacted, err
}
