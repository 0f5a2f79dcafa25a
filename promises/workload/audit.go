package workload

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/promises/cluster"
	"zuhra.academy/classroom/promises/history"
)

const (
	// auditor is a student who joins only after the last request.
	auditor client.UserID = "auditor"
	// recoveryTime lets clients reconnect after the last fault, and convergenceTimeout bounds the wait for the last stroke.
	recoveryTime       = 6 * time.Second
	convergenceTimeout = 15 * time.Second
)

// auditAndEnd records the final state of every session, closes them, ends the class and reads its attendance report.
func (c *class) auditAndEnd(ctx context.Context) error {
	sleepFor(ctx, recoveryTime)
	c.stopActors()
	c.actors.Wait()
	err := c.auditSessions(ctx)
	// The replay's last segment must start after the last stroke.
	sleepFor(ctx, recording.SegmentDuration+time.Second)
	for _, s := range c.sessions {
		s.closeSession()
	}
	return errors.Join(err, c.auditAnswers(ctx), c.auditHTTPLogs(ctx))
}

func (c *class) auditSessions(ctx context.Context) error {
	// The log decides between two sessions of the teacher, so the remaining one need not be the newest.
	for _, s := range c.sessions {
		if s.record.Role == history.Teacher {
			s.submitOperation(client.BoardOperation{Kind: client.BoardShowPage, Page: history.ReplayedPage})
			stroke := c.generateStroke(c.newGenerator("audit"), history.ReplayedPage)
			c.record.AuditIndex = max(c.record.AuditIndex, s.submitOperation(stroke).Index)
		}
	}
	if _, err := c.issueToken(ctx, auditor); err != nil {
		return err
	}
	joiner, err := c.joinSession(ctx, auditor, cluster.CleanClients, 0)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	for _, s := range c.sessions {
		s.record.Final = s.waitForIndex(ctx, c.record.AuditIndex)
	}
	c.record.AuditStrokes = map[uint64]uint32{}
	_, operations := joiner.readBoard()
	for _, operation := range operations {
		if operation.IsInsertion {
			c.record.AuditPages = append(c.record.AuditPages, operation.Page)
		}
		if operation.Kind == client.BoardDraw && operation.Page < history.AppendOnlyPageCount {
			c.record.AuditStrokes[operation.StrokeID] = computeDigest(operation)
		}
	}
	return nil
}

// waitForIndex returns the state once it has index and all pages, or when ctx ends. It returns nil if the session ends.
func (s *session) waitForIndex(ctx context.Context, index client.EventIndex) *history.FinalState {
	for s.lifetime.Err() == nil {
		state, _ := s.readBoard()
		if state.Index >= index && state.MissingPageCount == 0 || !sleepFor(ctx, 50*time.Millisecond) {
			return state
		}
	}
	return nil
}

// readBoard returns the session's state, and the operations that would rebuild what its board shows.
func (s *session) readBoard() (*history.FinalState, []client.BoardOperation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &history.FinalState{Index: s.state.Index}
	operations := []client.BoardOperation{{Kind: client.BoardShowPage, Page: s.state.Board.CurrentPage}}
	for _, page := range s.state.Board.ListPages() {
		operations = append(operations, client.BoardOperation{Kind: client.BoardShowPage, Page: page, IsInsertion: true})
		if s.state.Board.IsPageMissing(page) {
			state.MissingPageCount++
			continue
		}
		for stroke := range s.state.Board.GetStrokes(page) {
			operations = append(operations, client.BoardOperation{
				Kind: client.BoardDraw, Page: page, StrokeID: stroke.ID, Color: stroke.Color, Width: stroke.Width, Points: stroke.Points,
			})
		}
	}
	state.BoardDigest = computeDigest(operations)
	return state, operations
}

func (c *class) auditAnswers(ctx context.Context) error {
	path := c.getPath("")
	if err := c.callAPI(ctx, http.MethodDelete, path, nil, &struct{}{}); err != nil {
		return err
	}
	var report client.Attendance
	if err := c.callAPI(ctx, http.MethodGet, path+"/attendance", nil, &report); err != nil {
		return err
	}
	for _, gap := range report.Gaps {
		period := history.AttendanceGap{End: c.readClock()} // A time that is unknown stands for the class's start or end.
		if !gap.Start.IsZero() {
			period.Start = gap.Start.Sub(c.Workload.record.Origin)
		}
		if !gap.End.IsZero() {
			period.End = gap.End.Sub(c.Workload.record.Origin)
		}
		c.record.AttendanceGaps = append(c.record.AttendanceGaps, period)
	}
	c.record.AuditScores, c.record.AuditVisits = map[client.UserID]history.Score{}, map[client.UserID]history.Visits{}
	for _, student := range report.Students {
		c.record.AuditVisits[student.User] = history.Visits{
			Attended:  time.Duration(student.AttendedSeconds) * time.Second,
			Uncertain: time.Duration(student.UncertainSeconds) * time.Second,
		}
		c.record.AuditScores[student.User] = history.Score{CorrectCount: student.Score, Rank: student.Rank}
	}
	c.record.AuditAnswers = map[client.EventIndex]map[client.UserID]client.Choice{}
	c.record.AuditLateAnswers = map[client.EventIndex]map[client.UserID]client.Choice{}
	for index, quiz := range report.Quizzes {
		answers := map[client.UserID]client.Choice{}
		c.record.AuditLateAnswers[quiz.ID] = map[client.UserID]client.Choice{}
		for _, student := range report.Students {
			if lateIndex := slices.Index(student.LateQuizzes, quiz.ID); lateIndex >= 0 {
				c.record.AuditLateAnswers[quiz.ID][student.User] = client.Choice(1 + strings.Index("ABCDEF", student.LateTexts[lateIndex]))
			}
			answers[student.User] = client.Choice(student.Answers[index])
		}
		c.record.AuditAnswers[quiz.ID] = answers
	}
	return nil
}
