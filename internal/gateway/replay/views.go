package replay

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
)

// viewBatchDelay collects the reports of a class's students into one object.
const viewBatchDelay = 5 * time.Second

type viewBatch struct {
	views recording.Views
	// err may be read once written is closed.
	written chan struct{}
	err     error
}

type viewBatches struct {
	mutex sync.Mutex
	open  map[class.ID]*viewBatch
}

// AddViews returns nil once views are durable.
func (l *Library) AddViews(id class.ID, views recording.Views) error {
	l.views.mutex.Lock()
	batch := l.views.open[id]
	if batch == nil {
		batch = &viewBatch{views: recording.Views{}, written: make(chan struct{})}
		l.views.open[id] = batch
		time.AfterFunc(viewBatchDelay, func() { l.writeViews(id, batch) })
	}
	batch.views.AddViews(views)
	l.views.mutex.Unlock()
	<-batch.written
	return batch.err
}

func (l *Library) writeViews(id class.ID, batch *viewBatch) {
	defer close(batch.written)
	l.views.mutex.Lock()
	delete(l.views.open, id)
	l.views.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), ReadTimeout)
	defer cancel()
	// Views have only strings and integers.
	data, _ := json.Marshal(batch.views)
	batch.err = l.recorders.WriteObject(ctx, recording.NewObject(recording.Key{Class: id, Track: recording.TrackViews}, data))
}

// SumViews returns each student's total. isComplete says that every recorder has answered.
func (l *Library) SumViews(ctx context.Context, id class.ID) (totals map[class.UserID]recording.View, isComplete bool) {
	views, totals := recording.Views{}, map[class.UserID]recording.View{}
	next, isComplete := l.readViewPage(ctx, id, "", views)
	for next != "" {
		var isPageComplete bool
		next, isPageComplete = l.readViewPage(ctx, id, next, views)
		isComplete = isComplete && isPageComplete
	}
	for _, view := range views {
		view.Seconds += totals[view.User].Seconds
		totals[view.User] = view
	}
	return totals, isComplete
}

// readViewPage adds the recorders' pages from the key first to views, and returns the lowest key that one has omitted, or "".
func (l *Library) readViewPage(ctx context.Context, id class.ID, first string, views recording.Views) (next string, isComplete bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*classGracePeriod)
	defer cancel()
	replies, isComplete, _ := l.recorders.queryAll(ctx, recording.Query{Kind: recording.QueryViews, Class: id, FirstView: first})
	for _, reply := range replies {
		views.AddViews(reply.Views)
		if reply.NextView > first && (next == "" || reply.NextView < next) {
			next = reply.NextView
		}
	}
	return next, isComplete
}
