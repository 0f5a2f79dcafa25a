package gateway

import (
	"context"
	"errors"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
)

const (
	// maxQueuedLinkCount bounds the links that wait for a quorum. Further ones are dropped.
	maxQueuedLinkCount = 4096
	linkRetryInterval  = time.Second
)

// joinedLink holds the arguments of Directory.MatchLink, and the time of the join.
type joinedLink struct {
	className   string
	linkID      uint64
	classID     class.ID
	unixSeconds int64
}

// RecordLink notes that a teacher's token has joined a class. It does not wait, because a join needs no quorum.
func (g *Gateway) RecordLink(token string, joined api.Class) {
	select {
	case g.queuedLinks <- joinedLink{joined.Name, getLinkID(token), joined.ID, time.Now().Unix()}:
	default:
	}
}

// writeQueuedLinks repeats each write until it succeeds or ctx is canceled.
func (g *Gateway) writeQueuedLinks(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case queued := <-g.queuedLinks:
			for ctx.Err() == nil && g.writeLink(ctx, queued) != nil {
				select {
				case <-time.After(linkRetryInterval):
				case <-ctx.Done():
				}
			}
		case <-ctx.Done():
		}
	}
}

func (g *Gateway) writeLink(ctx context.Context, queued joinedLink) error {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	record, err := g.config.Directory.LookupClass(ctx, queued.className, queued.classID)
	switch {
	case errors.Is(err, floorclient.ErrClassNotFound):
		return nil
	case err != nil:
		return err
	case record.Ended && int64(record.EndUnixSeconds) <= queued.unixSeconds:
		// A stale cache has admitted the join, so the link may be that of a newer class with the same name.
		return nil
	}
	_, err = g.config.Directory.MatchLink(ctx, queued.className, queued.linkID, queued.classID)
	return err
}
