package workload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"zuhra.academy/classroom/promises/history"
)

const (
	maxPreparedQuizCount = 200
	// gatewayCacheLifetime is the time after which every gateway serves students an ended class.
	gatewayCacheLifetime = 2 * time.Second
)

func (c *class) getPath(suffix string) string { return "/v1/classes/" + c.record.Name + suffix }

// runPreparedQuizzes appends one quiz after another to the class's list, through a random gateway each.
func (c *class) runPreparedQuizzes(ctx context.Context, random generator) {
	w := httpWriter{Workload: c.Workload, HTTPLog: &c.record.PreparedQuizzes}
	w.ClassName = c.record.Name
	for number := 0; number < maxPreparedQuizCount && random.sleepBetween(ctx, 0, 2*time.Second); number++ {
		text, url := fmt.Sprint("Prepared ", number), c.GatewayURLs[random.IntN(len(c.GatewayURLs))]+c.getPath("/quizzes")
		w.recordWrite(history.AuditRecord{Action: text}, func() error {
			file := fmt.Appendf(nil, `[{"text": %q, "correct": 1}]`, text)
			return c.callGateway(context.WithoutCancel(ctx), http.MethodPost, url, file, &struct{}{})
		})
	}
}

// auditReports reads the prepared quizzes, the questions, and each student's own reports of the ended class.
func (c *class) auditReports(ctx context.Context) error {
	sleepFor(ctx, gatewayCacheLifetime)
	var reply struct {
		Quizzes   []struct{ Text string }
		Questions []history.Question
	}
	err := errors.Join(c.callAPI(ctx, http.MethodGet, c.getPath("/quizzes"), nil, &reply),
		c.callAPI(ctx, http.MethodGet, c.getPath("/questions"), nil, &reply))
	c.record.AuditQuestions = reply.Questions
	for _, quiz := range reply.Quizzes {
		c.record.PreparedQuizzes.Audit = append(c.record.PreparedQuizzes.Audit, history.AuditRecord{Action: quiz.Text})
	}
	for number := range c.students {
		err = errors.Join(err, c.auditStudent(ctx, number))
	}
	return err
}

func (c *class) auditStudent(ctx context.Context, number int) error {
	report := history.StudentReport{User: c.students[number], ForbiddenStatuses: map[string]int{}}
	token, err := c.issueToken(ctx, report.User)
	if err != nil {
		return err
	}
	readReply := func(suffix string, reply any) error {
		return c.callWithToken(ctx, token, http.MethodGet, c.GatewayURLs[number%len(c.GatewayURLs)]+c.getPath(suffix), nil, reply)
	}
	for _, suffix := range []string{"/quizzes", "/late-answers", "/attendance", "/questions.csv", "/board.pdf"} {
		report.ForbiddenStatuses[suffix] = getStatus(readReply(suffix, new([]byte)))
	}
	for _, other := range c.classes {
		if path := other.getPath("/results/me"); other != c {
			report.ForbiddenStatuses[path] = getStatus(c.callWithToken(ctx, token, http.MethodGet, c.GatewayURLs[0]+path, nil, new([]byte)))
		}
	}
	if err := errors.Join(readReply("/results/me", &report), readReply("/questions", &report)); err != nil {
		return fmt.Errorf("read the reports of %s: %w", report.User, err)
	}
	c.record.StudentReports = append(c.record.StudentReports, report)
	return nil
}
