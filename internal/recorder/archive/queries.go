package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

const (
	// answererCount queries of one queryLane are answered at once.
	answererCount = 16
	// writePollInterval separates the checks whether the object of a recording.QueryWrite is durable.
	writePollInterval = 10 * time.Millisecond
)

type receivedQuery struct {
	from  link.Address
	query recording.Query
}

// queryID is the same for the copies of a query that a gateway repeats.
type queryID struct {
	from link.Address
	id   uint64
}

// queryLane separates the queries that can stall for different reasons.
type queryLane struct {
	classID class.ID
	kind    recording.QueryKind
}

// HandleQuery queues a gateway's encoded recording.Query, and reports whether it was valid and had room.
func (a *Archive) HandleQuery(from link.Address, data []byte) bool {
	received := receivedQuery{from: from}
	if cbor.Unmarshal(data, &received.query) != nil {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch id := (queryID{from, received.query.ID}); {
	case a.runningQueries[id]:
	case len(a.runningQueries) == cap(a.queries):
		a.status.DroppedMessages++
		return false
	default:
		a.runningQueries[id] = true
		a.queries <- received
	}
	return true
}

// answerQueries runs until ctx is canceled.
func (a *Archive) answerQueries(ctx context.Context) {
	answerers := newLanes[queryLane](answererCount)
	defer answerers.workers.Wait()
	for {
		select {
		case received := <-a.queries:
			// The time in the lane counts, because the gateway does not wait for longer.
			queryCtx, cancel := context.WithTimeout(ctx, storeTimeout)
			answerers.addTask(queryLane{received.query.Class, received.query.Kind}, func() {
				defer cancel()
				reply := a.buildReply(queryCtx, &received.query)
				a.runLocked(func() { delete(a.runningQueries, queryID{received.from, reply.ID}) })
				a.sendMessage(received.from, &reply)
			})
		case <-ctx.Done():
			return
		}
	}
}

// buildReply returns a reply that is whole, names the damaged objects that it lacks, or has only an error.
func (a *Archive) buildReply(ctx context.Context, query *recording.Query) recording.Reply {
	reply, err := a.answerQuery(ctx, query)
	reply.DamagedPaths, err = splitDamage(err)
	if err != nil {
		reply = recording.Reply{Error: err.Error()}
	}
	reply.ID = query.ID
	return reply
}

func (a *Archive) answerQuery(ctx context.Context, query *recording.Query) (reply recording.Reply, err error) {
	switch query.Kind {
	case recording.QuerySummaries, recording.QueryStrokes:
		// The flag precedes the read, so that the summaries include every object that was added before it.
		a.runLocked(func() { reply.IsCaptureFinished = a.isCaptureFinished[query.Class] })
		_, reply.Summaries, err = a.readClassGroups(ctx, query.Class, query.Kind == recording.QueryStrokes)
		// This flag follows the read, so that it covers every object of the summaries.
		reply.HasUnstoredObjects = a.hasUnstoredObjects(query.Class)
	case recording.QueryObjects, recording.QueryPaths:
		reply.Objects, err = a.readSelection(ctx, query.Class, &query.Selection, query.Kind == recording.QueryObjects)
	case recording.QueryViews:
		selection := recording.Selection{Numbers: []uint32{0}, Tracks: []recording.Track{recording.TrackViews}}
		objects, readErr := a.readSelection(ctx, query.Class, &selection, true)
		reply.Views, err = recording.MergeViews(objects)
		reply.NextView, err = reply.Views.SelectPage(query.FirstView), cmp.Or(err, readErr)
		// An earlier release has not merged them.
		a.runLocked(func() { a.changedViews[query.Class] = true })
	case recording.QueryWrite:
		_, err = a.writeDurably(ctx, query.Object)
	case recording.QuerySearch:
		reply.Findings, err = a.searchClass(ctx, query.Class, query.User)
		if err != nil {
			// A search that skips damaged objects has no result.
			err = fmt.Errorf("search: %w", err)
		}
	case recording.QueryRemoval:
		reply.IsRemoved, err = a.answerRemoval(query.Class, &query.Removal)
	default:
		err = fmt.Errorf("query has the unknown kind %d", query.Kind)
	}
	return reply, err
}

func (a *Archive) readSelection(
	ctx context.Context, id class.ID, selection *recording.Selection, hasData bool,
) (objects []recording.Object, err error) {
	var directories []string
	for _, number := range slices.Sorted(slices.Values(selection.Numbers)) {
		directories = append(directories, recording.GetGroupDirectory(id, number))
	}
	directories = slices.Compact(directories)
	isUnselected := func(objectPath string) bool { return !selection.MatchesPath(objectPath) }
	err = repeatWhileListChanges(func() ([]string, error) {
		paths, _, err := a.readCatalog(ctx, directories)
		damagedPaths, err := splitDamage(err)
		paths, damagedPaths, objects = slices.DeleteFunc(paths, isUnselected), slices.DeleteFunc(damagedPaths, isUnselected), nil
		if hasData && err == nil {
			objects, err = a.readObjects(ctx, paths)
			return paths, err
		}
		for _, objectPath := range paths {
			if !slices.Contains(damagedPaths, objectPath) {
				objects = append(objects, recording.Object{Path: objectPath})
			}
		}
		return paths, cmp.Or(err, newDamageError(damagedPaths))
	})
	return objects, err
}

// writeDurably returns the path under which the store has object, which a redaction changes.
func (a *Archive) writeDurably(ctx context.Context, object recording.Object) (storedPath string, err error) {
	key, err := object.VerifyContent()
	if err != nil {
		return "", err
	}
	a.admitCaptions(key)
	queued, err := a.queueObject(key.Class, object, false)
	for isQueued := err == nil; isQueued && err == nil; {
		time.Sleep(writePollInterval)
		a.runLocked(func() {
			if storedPath, isQueued = queued.Path, a.queued[queued.Path] == queued; isQueued {
				err = cmp.Or(queued.err, ctx.Err())
			}
		})
	}
	return storedPath, err
}
