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
	// answererCount queries are answered at once.
	answererCount = 16
	// writePollInterval separates the checks whether the object of a recording.QueryWrite is durable.
	writePollInterval = 10 * time.Millisecond
)

type receivedQuery struct {
	from  link.Address
	query recording.Query
}

// HandleQuery queues a gateway's encoded recording.Query, and reports whether it was valid and had room.
func (a *Archive) HandleQuery(from link.Address, data []byte) bool {
	received := receivedQuery{from: from}
	if cbor.Unmarshal(data, &received.query) != nil {
		return false
	}
	select {
	case a.queries <- received:
		return true
	default:
		a.runLocked(func() { a.status.DroppedMessages++ })
		return false
	}
}

func (a *Archive) answerQueries(ctx context.Context) {
	for {
		select {
		case received := <-a.queries:
			reply, err := a.answerQuery(ctx, &received.query)
			if err != nil {
				reply = recording.Reply{Error: err.Error()}
			}
			reply.ID = received.query.ID
			a.sendMessage(received.from, &reply)
		case <-ctx.Done():
			return
		}
	}
}

func (a *Archive) answerQuery(ctx context.Context, query *recording.Query) (reply recording.Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	switch query.Kind {
	case recording.QuerySummaries, recording.QueryStrokes:
		_, reply.Summaries, err = a.readClassCatalog(ctx, query.Class, query.Kind == recording.QueryStrokes)
	case recording.QueryObjects, recording.QueryPaths:
		reply.Objects, err = a.readSelection(ctx, query.Class, &query.Selection, query.Kind == recording.QueryObjects)
	case recording.QueryViews:
		selection := recording.Selection{Numbers: []uint32{0}, Tracks: []recording.Track{recording.TrackViews}}
		var objects []recording.Object
		if objects, err = a.readSelection(ctx, query.Class, &selection, true); err == nil {
			reply.Views, err = recording.MergeViews(objects)
		}
	case recording.QueryWrite:
		err = a.writeDurably(ctx, query.Object)
	case recording.QuerySearch:
		reply.Findings, err = a.searchClass(ctx, query.Class, query.User)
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
	paths, _, err := a.readCatalog(ctx, slices.Compact(directories))
	paths = slices.DeleteFunc(paths, func(objectPath string) bool { return !selection.MatchesPath(objectPath) })
	if hasData && err == nil {
		return a.readObjects(ctx, paths)
	}
	for _, objectPath := range paths {
		objects = append(objects, recording.Object{Path: objectPath})
	}
	return objects, err
}

func (a *Archive) writeDurably(ctx context.Context, object recording.Object) error {
	key, err := object.VerifyContent()
	if err != nil {
		return err
	}
	// A redaction changes the path. An object that cannot be decoded is stored as it is.
	object, _ = recording.RedactObject(object, a.getHiddenUsers(key.Class))
	a.AddObject(key.Class, object)
	for a.isQueued(object.Path) {
		if err := cmp.Or(a.GetStatus().WriteError, ctx.Err()); err != nil {
			return err
		}
		time.Sleep(writePollInterval)
	}
	// AddObject drops an object if the queue is full.
	_, err = a.config.Store.ReadObject(ctx, object.Path)
	return err
}
