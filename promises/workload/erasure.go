package workload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// erasedStudent is in every class of this process.
const erasedStudent client.UserID = "s0"

// auditErasure erases one student from all ended classes, and reads each attendance report before and after that.
func (w *Workload) auditErasure(ctx context.Context) error {
	err := w.auditClasses(ctx, func(c *class, ctx context.Context) (err error) {
		c.record.Erasure = &history.Erasure{User: erasedStudent}
		c.record.Erasure.Before, err = c.readRowDigests(ctx)
		return err
	})
	type reference struct{ Name string }
	for query := ""; err == nil; {
		var page struct {
			Pending    []reference
			NextBefore uint32 `json:"next_before"`
		}
		err = w.callAPI(ctx, http.MethodDelete, "/v1/students/"+string(erasedStudent)+query, nil, &page)
		for _, c := range w.classes {
			c.record.Erasure.IsPending = c.record.Erasure.IsPending || slices.Contains(page.Pending, reference{c.record.Name})
		}
		if query = fmt.Sprint("?before=", page.NextBefore); page.NextBefore == 0 {
			break
		}
	}
	return errors.Join(err, w.auditClasses(ctx, func(c *class, ctx context.Context) (err error) {
		c.record.Erasure.After, err = c.readRowDigests(ctx)
		return err
	}))
}

// readRowDigests omits the ranks, which depend on the other rows.
func (c *class) readRowDigests(ctx context.Context) (map[client.UserID]uint32, error) {
	var report client.Attendance
	err := c.callAPI(ctx, http.MethodGet, c.getPath("/attendance"), nil, &report)
	digests := map[client.UserID]uint32{}
	for _, row := range report.Students {
		digests[row.User] = computeDigest([]any{row.Name, row.AttendedSeconds, row.Answers, row.Score, row.QuestionCount})
	}
	return digests, err
}
