package workload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/promises/history"
)

const maxParallelAuditCount = 8

// httpWriter sends the writes of one HTTPLog to one gateway, and repeats none.
type httpWriter struct {
	*Workload
	*history.HTTPLog
	classesURL string
}

// createWriter returns the writer of a new class, or nil unless its creation was acknowledged.
func (c *class) createWriter(ctx context.Context, gatewayURL, suffix string) *httpWriter {
	w := &httpWriter{c.Workload, &history.HTTPLog{ClassName: c.record.Name + "-" + suffix}, gatewayURL + "/v1/classes"}
	c.mutex.Lock()
	c.record.HTTPLogs = append(c.record.HTTPLogs, w.HTTPLog)
	c.mutex.Unlock()
	var created struct{ ID uint32 }
	if !w.recordWrite(history.AuditRecord{Action: "create"}, func() error { return w.createClass(ctx, &created) }) {
		return nil
	}
	w.ClassID = created.ID
	return w
}

func (w *httpWriter) createClass(ctx context.Context, reply any) error {
	return w.callGateway(context.WithoutCancel(ctx), http.MethodPost, w.classesURL, fmt.Appendf(nil, `{"name":%q}`, w.ClassName), reply)
}

func (w *httpWriter) recordWrite(record history.AuditRecord, send func() error) (isAccepted bool) {
	write := w.callWrite(record, send)
	w.Writes = append(w.Writes, write)
	return write.Outcome == history.Accepted
}

func (w *httpWriter) updateTitle(ctx context.Context, title string) {
	w.Updates = append(w.Updates, w.callWrite(history.AuditRecord{Action: title}, func() error {
		url, body := w.classesURL+"/"+w.ClassName, fmt.Appendf(nil, `{"title":%q}`, title)
		return w.callGateway(context.WithoutCancel(ctx), http.MethodPatch, url, body, &struct{}{})
	}))
}

func (w *httpWriter) callWrite(record history.AuditRecord, send func() error) history.HTTPWrite {
	write := history.HTTPWrite{AuditRecord: record, Start: w.readClock(), Outcome: history.Unknown}
	if err := send(); err == nil {
		write.Outcome = history.Accepted
	} else if getStatus(err)/100 == 4 {
		write.Outcome = history.Refused
	}
	return write
}

func (w *httpWriter) sendWrite(ctx context.Context, method, path, action, student string) (isAccepted bool) {
	if student != "" {
		path = "/people/" + student + path
	}
	return w.recordWrite(history.AuditRecord{Action: action, Student: student}, func() error {
		return w.callGateway(context.WithoutCancel(ctx), method, w.classesURL+"/"+w.ClassName+path, nil, &struct{}{})
	})
}

// runHTTPExclusions names a new student in each round, so that every write has its own audit record.
func (c *class) runHTTPExclusions(ctx context.Context, random generator, gatewayURL string) {
	w := c.createWriter(ctx, gatewayURL, "exclusions")
	for round := 0; w != nil && random.sleepBetween(ctx, 0, 300*time.Millisecond); round++ {
		student := fmt.Sprint("u", round)
		if w.sendWrite(ctx, http.MethodDelete, "", "remove", student) && w.sendWrite(ctx, http.MethodPut, "/ban", "ban", student) {
			w.sendWrite(ctx, http.MethodDelete, "/ban", "unban", student)
		}
	}
}

// runHTTPLifecycles ends each class right after two updates, and a creation and a deletion that have no effect while it runs.
func (c *class) runHTTPLifecycles(ctx context.Context, random generator, gatewayURL string) {
	for round := 0; random.sleepBetween(ctx, 0, time.Second); round++ {
		if w := c.createWriter(ctx, gatewayURL, fmt.Sprint(round)); w != nil {
			_ = w.createClass(ctx, &struct{}{})
			w.updateTitle(ctx, "first")
			w.updateTitle(ctx, "second")
			w.sendWrite(ctx, http.MethodDelete, "/attendance", "delete", "")
			w.sendWrite(ctx, http.MethodDelete, "", "end", "")
		}
	}
}

// auditHTTPLogs reads the audit records of each HTTPLog, and ends its class.
func (c *class) auditHTTPLogs(ctx context.Context) error {
	var audits errgroup.Group
	audits.SetLimit(maxParallelAuditCount)
	for _, log := range c.record.HTTPLogs {
		audits.Go(func() error {
			path := "/v1/classes/" + log.ClassName
			var newest struct {
				ID    uint32
				Title string
			}
			err := c.callAPI(ctx, http.MethodGet, path, nil, &newest)
			if getStatus(err) == http.StatusNotFound {
				return nil
			}
			updated := newest
			if log.ClassID != 0 && log.ClassID != newest.ID {
				err = errors.Join(err, c.readAuditRecords(ctx, log, log.ClassID),
					c.callAPI(ctx, http.MethodGet, fmt.Sprint(path, "?id=", log.ClassID), nil, &updated))
			}
			log.FinalTitle = updated.Title
			return errors.Join(err, c.readAuditRecords(ctx, log, newest.ID), c.callAPI(ctx, http.MethodDelete, path, nil, &struct{}{}))
		})
	}
	return audits.Wait()
}

func (w *Workload) readAuditRecords(ctx context.Context, log *history.HTTPLog, id uint32) error {
	for index := 0; ; index++ {
		var page struct {
			Records  []history.AuditRecord
			NextPage int `json:"next_page"`
		}
		err := w.callAPI(ctx, http.MethodGet, fmt.Sprintf("/v1/classes/%s/audit?id=%d&page=%d", log.ClassName, id, index), nil, &page)
		log.Audit = append(log.Audit, page.Records...)
		if err != nil || page.NextPage == 0 {
			return err
		}
	}
}
