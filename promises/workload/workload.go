// Package workload holds classes through the public Go client and the HTTP API, and records what the clients send and get back.
package workload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"zuhra.academy/classroom/promises/cluster"
	"zuhra.academy/classroom/promises/history"
)

// Options describes the cluster and the load.
type Options struct {
	Seed        uint64
	GatewayURLs []string
	AdminToken  string
	Transport   http.RoundTripper
	// StudentCounts has the size of each class. The teacher of the first class keeps one session.
	StudentCounts []int
	// IsLocal assigns clients to the hosts of package cluster, which gives them lossy links and regional partitions.
	IsLocal bool
	// IsRecorded creates recorded classes. VisitRecordings reads the recorders' stores, and is nil unless they are local.
	IsRecorded      bool
	VisitRecordings func(context.Context, cluster.FileVisitor) error
	// Webhooks is nil unless the cluster sends them to this process.
	Webhooks *WebhookReceiver
}

// Workload is a set of running classes.
type Workload struct {
	Options
	record      *history.History
	classes     []*class
	stopMonitor context.CancelFunc
	monitor     sync.WaitGroup
}

// Start creates the classes and starts their people. The caller must call Finish, or cancel ctx.
func Start(ctx context.Context, options Options) (*Workload, error) {
	w := &Workload{Options: options, record: &history.History{Seed: options.Seed, Origin: time.Now()}}
	for index, studentCount := range options.StudentCounts {
		started, err := startClass(ctx, w, index, studentCount)
		if err != nil {
			return nil, fmt.Errorf("start class %d: %w", index, err)
		}
		w.classes = append(w.classes, started)
		w.record.Classes = append(w.record.Classes, started.record)
	}
	ctx, w.stopMonitor = context.WithCancel(ctx)
	w.monitor.Go(func() { w.measureTimerLag(ctx) })
	return w, nil
}

// NotifyFault lets teachers change their session during a fault that has just started.
func (w *Workload) NotifyFault() {
	for _, class := range w.classes {
		sendIfReady(class.faultStarts, struct{}{})
	}
}

// Finish stops the requests, audits and ends each class, and returns the history, even with an error.
func (w *Workload) Finish(ctx context.Context) (*history.History, error) {
	err := w.auditClasses(ctx, (*class).auditAndEnd)
	w.stopMonitor()
	w.monitor.Wait()
	if w.IsRecorded {
		err = errors.Join(err, w.auditClasses(ctx, (*class).auditRecording))
	}
	err = errors.Join(err, w.auditClasses(ctx, (*class).auditReports), w.auditWebhooks(ctx))
	// On a shared cluster, an erasure would reach the classes of other processes.
	if w.IsLocal {
		err = errors.Join(err, w.auditErasure(ctx))
	}
	return w.record, err
}

// auditClasses runs audit on all classes concurrently.
func (w *Workload) auditClasses(ctx context.Context, audit func(*class, context.Context) error) error {
	var audits sync.WaitGroup
	auditErrors := make([]error, len(w.classes))
	for index, class := range w.classes {
		audits.Go(func() { auditErrors[index] = audit(class, ctx) })
	}
	audits.Wait()
	return errors.Join(auditErrors...)
}

func (w *Workload) readClock() history.Time { return time.Since(w.record.Origin) }

func (w *Workload) measureTimerLag(ctx context.Context) {
	const interval = 5 * time.Millisecond
	for due := w.readClock(); sleepFor(ctx, due-w.readClock()); due += interval {
		w.record.TimerLag.AddSample(w.readClock() - due)
	}
}
